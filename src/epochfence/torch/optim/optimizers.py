"""The Replica's optimizers, whose parameter groups are numbered together."""

from collections.abc import Mapping, Sequence
from typing import Any

from torch import Tensor
from torch.optim import Optimizer

from epochfence.errors import ConfigurationError

OptimizerArgument = Optimizer | Sequence[Optimizer]


def list_contained_optimizers(optimizer: Optimizer) -> list[Optimizer]:
    """Return the members in a container's attribute `optimizers`. Other optimizers have none."""
    members = getattr(optimizer, "optimizers", None)
    members = list(members.values()) if isinstance(members, Mapping) else members
    if not (isinstance(members, list | tuple) and hasattr(optimizer, "_optimizer_step_pre_hooks")):
        return []
    return [member for member in members if isinstance(member, Optimizer)]


class Optimizers:
    def __init__(self, optimizer: OptimizerArgument) -> None:
        members: list[Any] = list(optimizer) if isinstance(optimizer, list | tuple) else [optimizer]
        for member in members or [optimizer]:
            if not isinstance(member, Optimizer):
                raise ConfigurationError(
                    f"optimizer is a {type(member).__name__}, expected torch.optim.Optimizer"
                )
        self.outermost: list[Optimizer] = members
        """The update steps these, in the order in which the program has passed them."""
        self.containers: list[Optimizer] = list(filter(list_contained_optimizers, members))
        self.members: list[Optimizer] = [
            member for each in members for member in list_contained_optimizers(each) or [each]
        ]
        """These own the saved state. A container is replaced by its members."""

    @property
    def param_groups(self) -> list[dict[str, Any]]:
        return [group for member in self.members for group in member.param_groups]

    def list_parameter_ids(self) -> list[list[int]]:
        return [list(map(id, group["params"])) for group in self.param_groups]

    def assign_parameters(self, named: Mapping[str, Tensor]) -> list[dict[str, Tensor]]:
        """Return the named parameters of each optimizer."""
        shares: list[dict[str, Tensor]] = []
        for member in self.members:
            ids = {id(p) for group in member.param_groups for p in group["params"]}
            share = {name: p for name, p in named.items() if id(p) in ids}
            if foreign_count := len(ids) - len(share):
                raise ConfigurationError(
                    f"{foreign_count} parameters of the optimizer are not in the model; create the "
                    "optimizer after fully_shard, and make every trained module, such as a loss "
                    "with parameters, a submodule of the model or of one nn.ModuleList"
                )
            if shared := [name for earlier in shares for name in earlier.keys() & share]:
                raise ConfigurationError(f"parameter {min(shared)!r} is in two optimizers")
            shares.append(share)
        return shares
