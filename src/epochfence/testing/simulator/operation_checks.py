"""Liveness checks of resizes, rollbacks and restore points."""

from epochfence.protocol.records import STRIPE_COPY_COUNT, RestorePoint
from epochfence.protocol.service_messages import Resize, RollBackJob
from epochfence.quorum.replication.restore_points import ABSENCE_SECONDS
from epochfence.testing.simulator.data_model import count_copies
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.job import Job
from epochfence.testing.simulator.supervision import (
    CONVERGENCE_SECONDS,
    PROGRESS_SECONDS,
    STABLE_STEP_COUNT,
    count_aborted_attempts,
    supervise_until,
    wait_for_steps,
)


def wait_for_operations(job: Job, groups: list[int]) -> None:
    """A rollback outlives its command, and must complete or fail."""

    def is_idle() -> bool:
        states = [state for service in job.iter_services() if (state := service.machine.state)]
        return not states or max(states, key=lambda state: state.term).operation is None

    job.world.run_until(job.world.now + 4 * job.world.max_delay_seconds)
    supervise_until(job, groups, is_idle, PROGRESS_SECONDS, "end of the operation")


def _count_point_copies(job: Job, groups: list[int], point: RestorePoint) -> int:
    """Return the fewest copies that `groups` have of any chunk of `point`."""
    return min(
        count_copies((job.disks[group][rank] for group in groups), checksum)
        for rank, checksum in enumerate(point.commit.value.checksums)
    )


def _list_incomplete_points(job: Job, groups: list[int], min_holder: int = 0) -> list[RestorePoint]:
    """Return the points with a holder from `min_holder` on, of which `groups` lack a chunk."""
    return [
        point
        for point in job.disks[groups[0]][0].membership.restore_points.points
        if max(point.holders) >= min_holder and not _count_point_copies(job, groups, point)
    ]


def wait_for_release(job: Job, groups: list[int]) -> list[int]:
    """Return the groups that remain."""

    def may_wait(group: int) -> bool:
        """A new process within the service's --groups waits for a resize that adds it."""
        leader, states = job.members[group][0], (s.machine.state for s in job.iter_services())
        is_new = leader is None or leader.epoch is None
        return is_new and any(state and group < state.options.group_count for state in states)

    def list_incomplete_points() -> list[RestorePoint]:
        return _list_incomplete_points(job, groups, job.size.group_count)

    timeout = PROGRESS_SECONDS + ABSENCE_SECONDS * bool(list_incomplete_points())

    def is_released() -> bool:
        if points := list_incomplete_points():
            if not set(groups).issuperset(range(job.size.group_count)):
                return True  # Their repair needs the surplus groups together with an absent one.
            # A point with `is_incomplete` keeps its holders until the retention replaces it.
            if any(point.is_incomplete for point in points):
                return True
        surplus = (g for g in groups if g >= job.size.group_count and not may_wait(g))
        return not any(job.disks[group][0].membership.has_participated for group in surplus)

    supervise_until(job, groups, is_released, timeout, "release of the surplus groups")
    return [group for group in groups if group < job.size.group_count]


def _execute_command(job: Job, groups: list[int], command: Resize | RollBackJob) -> None:
    client = job.operations.send_command(command, job.services.index(job.get_active_service()))
    for group in groups:
        job.operations.start_group(group)

    def is_answered() -> bool:
        # A service that a fault has started may take over, and a command tries every address.
        client.service_index = job.services.index(job.get_active_service())
        if isinstance(command, Resize):
            # A group that connects before the command arrives is released again.
            for group in sorted(job.operations.released_groups.intersection(groups)):
                if group < command.group_count:
                    job.operations.start_group(group)
        return client.result is not None

    # A group that the resize needs may still have a readmission backoff.
    state = job.get_active_service().machine.state
    has_backoff = state and any(g.failures.eligible_at > job.world.now for g in state.groups)
    timeout = (
        CONVERGENCE_SECONDS if isinstance(command, Resize) and has_backoff else PROGRESS_SECONDS
    )
    supervise_until(job, groups, is_answered, timeout, str(command))
    assert client.result is not None
    # A newer restore point may replace the chosen one before the command arrives.
    is_too_late = isinstance(command, RollBackJob) and client.result.text.startswith(
        f"step {command.step} has no retained checkpoint"
    )
    require(
        client.result.is_successful or is_too_late, "P5", f"a healthy job answers {client.result}"
    )


def check_undeclared_growth(job: Job, groups: list[int], command: Resize) -> None:
    """A service with an outdated --groups refuses a growth without the operator's declaration."""
    service = job.get_active_service()
    is_outdated = command.group_count > max(service.options.group_count, job.size.group_count)
    if not is_outdated or job.has_exclusive_service:
        return
    client = job.operations.send_command(
        command, job.services.index(service), has_declaration=False
    )

    def is_answered() -> bool:
        return client.result is not None or job.get_active_service() is not service

    supervise_until(job, groups, is_answered, PROGRESS_SECONDS, f"refusal of {command}")
    client.kill()
    if result := client.result:
        is_refused = not result.is_successful and "--service-command-updated" in result.text
        require(is_refused, "P7", f"a service with an outdated --groups answers {result}")


def _check_resize(job: Job, groups: list[int]) -> list[int]:
    command = job.operations.choose_resize()
    groups = sorted({*groups, *range(job.size.group_count, command.group_count)})
    kept_count = sum(group < command.group_count for group in groups)
    old_count = sum(group < job.size.group_count for group in groups)
    if not kept_count or old_count < min(STRIPE_COPY_COUNT, job.size.group_count):
        return groups[:old_count]
    if job.operations.prepare_growth(command):
        wait_for_steps(job, groups[:old_count], STABLE_STEP_COUNT)
    check_undeclared_growth(job, groups[:old_count], command)
    for member in job.iter_members():
        if member.group >= job.size.group_count:
            member.kill()  # It may carry an injected fault that only a step would trigger.
    services = list(job.iter_services())
    aborted_count = count_aborted_attempts(services)
    _execute_command(
        job, groups, Resize(command.group_count, min(command.min_replicas, kept_count))
    )
    groups = wait_for_release(job, groups)
    wait_for_steps(job, groups, 2)
    require(count_aborted_attempts(services) <= aborted_count, "P6", "a resize aborts an attempt")
    return groups


def _check_rollback(job: Job, groups: list[int]) -> list[int]:
    if not check_restore_points(job, groups):
        return groups
    if command := job.operations.choose_rollback(job.services.index(job.get_active_service())):
        members = [member for member in job.iter_members() if member.group in groups]
        _execute_command(job, groups, command)
        is_restarted = not (job.bad_batches or all(member.is_alive for member in members))
        require(not is_restarted, "P6", "a rollback restarts a process")
    return groups


def check_operation(job: Job, groups: list[int]) -> list[int]:
    """Resize or roll back a healthy job of `groups`, and return its new groups."""
    return job.world.random.choice((_check_resize, _check_rollback))(job, groups)


def check_restore_points(job: Job, groups: list[int]) -> bool:
    """Every restore point regains its copies, or is marked incomplete. Return whether all do."""

    def is_settled(point: RestorePoint) -> bool:
        if copy_count := _count_point_copies(job, groups, point):
            return copy_count == min(STRIPE_COPY_COUNT, len(groups)) and not point.is_incomplete
        return point.is_incomplete or len(groups) < job.size.group_count

    supervise_until(
        job,
        groups,
        lambda: all(map(is_settled, job.disks[groups[0]][0].membership.restore_points.points)),
        ABSENCE_SECONDS + PROGRESS_SECONDS,
        "repair of the restore points",
    )
    return not _list_incomplete_points(job, groups)
