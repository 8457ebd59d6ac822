"""Under DDP, Lightning replaces a training loader's sequential sampler with a shuffling one."""

from typing import Any

from torch.utils.data import DataLoader, SequentialSampler

from epochfence.frameworks.options import JobOptions
from epochfence.lightning.refusals import refuse_feature
from epochfence.torch.data.loader_options import is_stream, read_data_loader


def should_add_shuffling(trainer: Any, source: DataLoader[Any], options: JobOptions) -> bool:
    """A job that began without shuffling keeps its sample order."""
    sampler = getattr(source.batch_sampler, "sampler", source.sampler)
    is_replaced = (
        options.world_size > 1
        and trainer._accelerator_connector.use_distributed_sampler
        and not is_stream(source.dataset)
        and type(sampler) is SequentialSampler
        and (source.batch_sampler is None or hasattr(source.batch_sampler, "sampler"))
    )
    if not is_replaced or options.assume_input("shuffle", "True") != "True":
        return False
    refuse_feature(
        read_data_loader(source).keys() & {"sampler", "batch_sampler"},
        "replacing the SequentialSampler of a custom batch sampler or of another dataset, "
        "which DDP would do to shuffle the training data",
        "pass a RandomSampler instead, or keep the order with use_distributed_sampler=False",
    )
    return True
