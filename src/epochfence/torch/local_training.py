"""What a Replica must know about a step that trains a local copy of its model."""

from collections.abc import Collection
from dataclasses import dataclass

from torch import nn
from torch.optim import Optimizer

from epochfence.errors import ProgramRefusedError
from epochfence.protocol.rank_messages import Compute
from epochfence.torch.backward.differences import ExtraDifferences
from epochfence.torch.backward.fragments import Fragments


@dataclass(frozen=True)
class LocalTraining:
    model: nn.Module
    differences: ExtraDifferences
    optimizers: Collection[Optimizer] = ()
    """These may step inside the loop, and no update has their state."""
    fragments: Fragments = ()
    """If it is not empty, it partitions the trainable parameters, and a step trains one part."""

    def list_restored_objects(self) -> list[object]:
        """Return what each step takes from the saved state, or from the group's local state."""
        objects: list[object] = [*self.optimizers, *self.model.parameters()]
        for module in self.model.modules():
            names = set(module._buffers.keys()) - module._non_persistent_buffers_set
            objects += [module._buffers[name] for name in names]
        return objects

    @staticmethod
    def check_command(command: Compute) -> None:
        if command.fixed_batch_count or command.is_reproducible:
            raise ProgramRefusedError(
                "DiLoCo cannot run with --batches-per-step or --reproducible, which let "
                "any group compute a batch, since a result depends on the group's inner optimizer "
                "state; omit these options, or train with epochfence.torch.Replica"
            )
