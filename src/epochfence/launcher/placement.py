"""Decides which members a launcher runs, from its options or its scheduler's variables."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from epochfence.errors import ConfigurationError


@dataclass(frozen=True)
class LauncherPosition:
    """One of the job's launchers. Each runs an equal, contiguous range of the members."""

    index: int = 0
    count: int | None = 1
    """None means one launcher per group."""
    local_index: int | None = None
    """The index among the launchers of this machine."""
    source: str = "the options"
    machine_index: int | None = None
    """The scheduler's index of this machine, which may have several launchers."""
    member_count: int | None = None
    """If it is set, the launcher runs this many members in a job of any size."""


@dataclass(frozen=True)
class Assignment:
    """Ranks of one group that start and stop together on this machine."""

    group: int
    ranks: range
    first_local_index: int
    """The index of the first rank among this machine's members."""


def _read_integer(environment: Mapping[str, str], *names: str) -> int | None:
    for name in names:
        if value := environment.get(name):
            if not value.isdecimal():
                raise ConfigurationError(f"{name}={value!r} is not a non-negative integer")
            return int(value)
    return None


def detect_position(environment: Mapping[str, str]) -> LauncherPosition | None:
    """torchrun comes first, since it may itself run under Slurm or Kubernetes."""
    if "TORCHELASTIC_RUN_ID" in environment:
        return LauncherPosition(
            _read_integer(environment, "RANK") or 0,
            _read_integer(environment, "WORLD_SIZE"),
            _read_integer(environment, "LOCAL_RANK"),
            "torchrun",
            _read_integer(environment, "GROUP_RANK"),
        )
    if (index := _read_integer(environment, "SLURM_PROCID")) is not None:
        count = _read_integer(environment, "SLURM_STEP_NUM_TASKS", "SLURM_NTASKS")
        return LauncherPosition(
            index,
            count,
            _read_integer(environment, "SLURM_LOCALID"),
            "Slurm",
            _read_integer(environment, "SLURM_NODEID"),
        )
    if (index := _read_integer(environment, "JOB_COMPLETION_INDEX")) is not None:
        return LauncherPosition(index, None, None, "Kubernetes")
    return None


def find_standby_index(
    position: LauncherPosition, groups: Sequence[int], standby_count: int
) -> int | None:
    """The first launcher of each of the machines 1 to `standby_count` runs a standby."""
    index = position.index if position.machine_index is None else position.machine_index
    index = index or min(groups, default=0)
    return index if 1 <= index <= standby_count and not position.local_index else None


def assign_groups(
    groups: Sequence[int], group_count: int, group_size: int, local_index: int | None = None
) -> list[Assignment]:
    """Run all ranks of `groups`, as the launcher with `local_index` on this machine."""
    for group in groups:
        if not 0 <= group < group_count:
            raise ConfigurationError(f"--group={group} is outside 0..{group_count - 1}")
    return [
        Assignment(group, range(group_size), index * group_size)
        for index, group in enumerate(sorted(set(groups)), (local_index or 0) * len(set(groups)))
    ]


def assign_members(
    position: LauncherPosition, group_count: int, group_size: int
) -> list[Assignment]:
    launcher_count = group_count if position.count is None else position.count
    if position.member_count:
        launcher_count = -(-group_count * group_size // position.member_count)
    if not 0 <= position.index < launcher_count:
        raise ConfigurationError(
            f"launcher index {position.index} (from {position.source}) is outside "
            f"0..{launcher_count - 1}; check --launcher-count"
        )
    member_count, remainder = divmod(group_count * group_size, launcher_count)
    if position.member_count:
        member_count, remainder = position.member_count, 0
    if remainder or (member_count % group_size and group_size % member_count):
        raise ConfigurationError(
            f"{group_count} groups of {group_size} ranks cannot be divided among {launcher_count} "
            f"launchers (from {position.source}); each launcher needs the same number of whole "
            "groups, or the same fraction of one group"
        )
    rank_count = min(member_count, group_size)
    assignments = []
    for offset in range(0, member_count, rank_count):
        group, rank = divmod(position.index * member_count + offset, group_size)
        local_index = (position.local_index or 0) * member_count + offset
        assignments.append(Assignment(group, range(rank, rank + rank_count), local_index))
    return [assignment for assignment in assignments if assignment.group < group_count]
