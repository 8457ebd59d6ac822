"""P1's "identical but wrong": replays the synthetic workload and compares the checksums."""

from collections.abc import Iterator
from concurrent.futures import Executor
from functools import partial
from itertools import chain

from msgspec.structs import replace

from epochfence.collective.plans import split_rows
from epochfence.collective.topology import MAX_SINGLE_LEVEL_GROUPS
from epochfence.errors import ConfigurationError
from epochfence.state.layout import Layout
from epochfence.state.memory import Array
from epochfence.testing.checker.batches import Batches
from epochfence.testing.checker.evidence import Evidence
from epochfence.testing.checker.messages import Value
from epochfence.testing.workload import Workload, WorkloadSettings


def _find_initial_group(settings: WorkloadSettings, group_count: int, value: Value) -> int:
    """Return the group whose initial state was saved as step 0, or 0 if there is none."""
    for group in range(group_count if settings.distinct_initial_states else 0):
        layout = Layout(Workload(settings, group, 0).state)
        if layout.compute_manifest().checksum == value.checksums[0]:
            return group
    return 0


def _iter_possible_means(
    workload: Workload, step: int, batches: Batches, memberships: list[tuple[int, ...]]
) -> Iterator[dict[str, Array]]:
    """A compressed mean depends on the rows of the epoch that reduced it."""
    if workload.settings.gradient_compression is None:
        yield workload.compute_mean_gradients(list(chain(*batches.values())))
        return
    for groups in filter(set(batches).issubset, memberships):
        rows = split_rows(groups, 1 if len(groups) <= MAX_SINGLE_LEVEL_GROUPS else 2)
        batch_rows = [[batches[group] for group in row if group in batches] for row in rows]
        yield workload.compute_compressed_mean(batch_rows, step)


def _count_correct_steps(
    settings: WorkloadSettings,
    group: int,
    steps: list[Batches],
    memberships: list[tuple[int, ...]],
    rank: int,
    checksums: list[str],
) -> int:
    """`checksums` has that of `rank` for each step."""
    workload = Workload(replace(settings, is_update_parallel=True), group, rank)
    layout = Layout(workload.state)
    if layout.compute_manifest().checksum != checksums[0]:
        return 0
    for step, (checksum, batches) in enumerate(zip(checksums[1:], steps[1:], strict=True), 1):
        means = _iter_possible_means(workload, step, batches, memberships) if batches else ()
        for gradients in means:
            workload.apply_update(workload.state, gradients, step)
            if layout.compute_manifest().checksum == checksum:
                break
            workload.apply_update(workload.state, gradients, step)  # An XOR is its own inverse.
        else:
            return step
    return len(steps)


def check_states(
    evidence: Evidence, settings: WorkloadSettings, steps: list[Batches], pool: Executor
) -> None:
    """Each rank is a task of `pool`. Threads share the blocks of each update and checksum."""
    values = [value for step in range(len(steps)) if (value := evidence.get_saved_value(step))]
    if not values:
        return
    if len(values[0].checksums) != settings.group_size:
        raise ConfigurationError(
            f"the workload file has group_size={settings.group_size}, but the job has "
            f"{len(values[0].checksums)}"
        )
    group_count = max((epoch.group_count for epoch in evidence.epochs.values()), default=1)
    group = _find_initial_group(settings, group_count, values[0])
    memberships = sorted(
        {tuple(sorted(epoch.groups)) for epoch in evidence.epochs.values()}, key=len
    )
    replay_rank = partial(_count_correct_steps, settings, group, steps, memberships)
    ranks = range(settings.group_size)
    checksums = ([value.checksums[rank] for value in values] for rank in ranks)
    correct_counts = list(pool.map(replay_rank, ranks, checksums))
    for rank, step in enumerate(correct_counts):
        if step < len(steps):
            evidence.add_violation(
                "P1",
                f"rank {rank} of saved step {step} differs from the state recomputed from "
                f"batches {sorted(chain(*steps[step].values()))}",
            )
    evidence.counts["recomputed_steps"] = min(correct_counts)
