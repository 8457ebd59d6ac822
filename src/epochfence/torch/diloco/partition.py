"""Assigns the trained parameters to fragments."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from torch import Tensor, nn

from epochfence.errors import ConfigurationError
from epochfence.torch.model.parameters import sort_parameters

FragmentsArgument = int | Sequence[nn.Module | Iterable[Tensor]]


def partition_parameters(
    parameters: Mapping[str, Tensor], fragments: FragmentsArgument
) -> list[list[str]]:
    """Return the parameter names of each fragment."""
    parameters = sort_parameters(parameters)
    if isinstance(fragments, int):
        return _balance_fragments(parameters, fragments)
    if not isinstance(fragments, Sequence | nn.ModuleList | nn.Sequential) or any(
        isinstance(each, Tensor) or not isinstance(each, nn.Module | Iterable) for each in fragments
    ):
        raise ConfigurationError(
            "fragments must be an int, or a list of modules or of parameter lists"
        )
    id_sets = [set(map(id, f.parameters() if isinstance(f, nn.Module) else f)) for f in fragments]
    partition = [[name for name, p in parameters.items() if id(p) in ids] for ids in id_sets]
    if [] in partition:
        raise ConfigurationError(f"fragments[{partition.index([])}] has no trained parameter")
    counts = Counter(name for names in partition for name in names)
    for name in parameters:
        if counts[name] != 1:
            raise ConfigurationError(
                f"parameter {name!r} is in {counts[name]} fragments, expected exactly 1"
            )
    return partition


def _balance_fragments(parameters: Mapping[str, Tensor], fragment_count: int) -> list[list[str]]:
    """A step's traffic is that of the largest fragment."""
    if not 1 <= fragment_count <= len(parameters):
        raise ConfigurationError(
            f"fragments={fragment_count} must be between 1 and the number of trained parameters, "
            f"{len(parameters)}"
        )
    byte_counts = {name: p.numel() * p.element_size() for name, p in parameters.items()}
    partition: list[list[str]] = [[] for _ in range(fragment_count)]
    totals = [0] * fragment_count
    for name in sorted(parameters, key=byte_counts.__getitem__, reverse=True):
        index = totals.index(min(totals))
        partition[index].append(name)
        totals[index] += byte_counts[name]
    return partition
