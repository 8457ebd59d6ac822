"""The arguments of `create_loader`, given directly or taken from a DataLoader."""

import sys
from collections.abc import Iterable, Iterator
from typing import Any

from torch.utils import data

from epochfence.errors import ConfigurationError

_DATA_LOADER_OPTIONS = (
    *("collate_fn", "multiprocessing_context", "num_workers", "persistent_workers", "pin_memory"),
    *("prefetch_factor", "timeout", "worker_init_fn"),
)
_SAMPLER_OPTIONS = ("sampler", "batch_sampler")


def is_stream(dataset: object) -> bool:
    return isinstance(dataset, data.IterableDataset) or not hasattr(dataset, "__len__")


def read_data_loader(loader: data.DataLoader[Any]) -> dict[str, Any]:
    """torch's plain samplers become `shuffle`, which needs no pass over the earlier indexes."""
    # Unless the program has imported torchdata, no object has one of its types.
    stateful: Any = sys.modules.get("torchdata.stateful_dataloader.sampler", data)
    stateful_type = getattr(
        sys.modules.get("torchdata.stateful_dataloader"), "StatefulDataLoader", ()
    )
    plain_type = stateful_type if isinstance(loader, stateful_type) else data.DataLoader
    for name in ("__iter__", "_get_iterator"):
        if getattr(type(loader), name) is not getattr(plain_type, name):
            raise ConfigurationError(
                f"{type(loader).__name__} overrides DataLoader.{name}, which is never called, "
                "since batches are loaded by their indexes; pass a plain DataLoader, and move that "
                "code to its collate_fn, dataset or sampler"
            )
    options = {name: getattr(loader, name) for name in (*_DATA_LOADER_OPTIONS, "batch_size")}
    options["shuffle"] = False
    sampler: Any = loader.sampler
    if is_stream(loader.dataset):
        return options
    batch_sampler: Any = loader.batch_sampler
    if type(batch_sampler) in (data.BatchSampler, stateful.BatchSampler):
        sampler, options["batch_size"] = batch_sampler.sampler, batch_sampler.batch_size
    elif loader.batch_sampler is not None:
        return options | {"batch_sampler": loader.batch_sampler, "batch_size": 1}
    is_whole = getattr(sampler, "data_source", getattr(sampler, "dataset", None)) is loader.dataset
    distributed_type = getattr(stateful, "StatefulDistributedSampler", None)
    if is_whole and type(sampler) in (
        data.SequentialSampler,
        data.DistributedSampler,
        distributed_type,
    ):
        return options | {"shuffle": getattr(sampler, "shuffle", False)}
    if (
        is_whole
        and type(sampler) in (data.RandomSampler, stateful.RandomSampler)
        and not (sampler.replacement or sampler._num_samples)
    ):
        return options | {"shuffle": True}
    return options | {"sampler": sampler}


def is_stream_factory(dataset: object) -> bool:
    return callable(dataset) and is_stream(dataset) and not isinstance(dataset, Iterable)


def find_sequential_source(
    dataset: Any, batch_size: int | None, shuffle: bool | None, options: dict[str, Any]
) -> Iterable[Any] | None:
    """Validate the arguments, and return the sampler or the stream that decides the order."""
    if unsupported := options.keys() - {*_DATA_LOADER_OPTIONS, *_SAMPLER_OPTIONS}:
        raise ConfigurationError(
            f"create_loader does not take {min(unsupported)}=; the DataLoader options are "
            + ", ".join(sorted(_DATA_LOADER_OPTIONS + _SAMPLER_OPTIONS))
        )
    sources: dict[str, Iterable[Any]] = {
        n: options[n] for n in _SAMPLER_OPTIONS if options.get(n) is not None
    }
    sources |= {"dataset": dataset} if is_stream(dataset) else {}
    if len(sources) + bool(shuffle) > 1 or ("batch_sampler" in sources and batch_size != 1):
        raise ConfigurationError(
            "shuffle=True, sampler, batch_sampler and a dataset without a length exclude each "
            "other, and batch_sampler excludes batch_size"
        )
    for name, source in () if is_stream_factory(dataset) else sources.items():
        if isinstance(source, Iterator) or not isinstance(source, Iterable):
            raise ConfigurationError(
                f"{name} is a {type(source).__name__}, expected an object that can be iterated "
                "again, or a map-style dataset with a length"
            )
        if (count := getattr(getattr(source, "sampler", source), "num_replicas", 1)) != 1:
            raise ConfigurationError(
                f"{name} has num_replicas={count}; pass num_replicas=1 and rank=0, since the "
                "loader divides the samples among groups and ranks"
            )
    return next(iter(sources.values()), None)
