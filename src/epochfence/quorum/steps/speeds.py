"""Passes the durations of saved steps to the detector of stragglers."""

from epochfence.pool.stragglers import StepSample
from epochfence.quorum.state import JobState


def has_transfers(state: JobState) -> bool:
    """Return whether a heal, an export or a repair shares the members' links and cores."""
    is_reading = state.readers.leases or state.restore_points.repair
    return bool(is_reading) or any(group.heal.transfer for group in state.groups)


def sample_step(state: JobState) -> None:
    detector = state.stragglers
    if not detector.is_sample_due(state.saved_step, state.now) or state.change.causes:
        return
    is_current = state.commit is not None and state.commit.epoch == state.epoch_number
    if not is_current or not (step_seconds := state.history.get_step_seconds()):
        return
    if has_transfers(state):
        detector.skip_step(state.saved_step, state.now)
        return
    samples = {
        group.id: StepSample(
            hello.process_id,
            steps.batch_count,
            steps.compute_seconds,
            steps.slowest_rank,
            steps.send_seconds,
            steps.slowest_sender,
        )
        for group in state.get_members()
        if (hello := group.session.hello)
        and (steps := group.steps).batch_count
        and steps.compute_seconds > 0
        and not steps.is_first_computation
    }
    known = {(each.group, each.resource) for each in detector.stragglers}
    detector.record_step(samples, (state.epoch_number, state.saved_step), step_seconds, state.now)
    for each in detector.stragglers:
        if (each.group, each.resource) not in known:
            text = f"rank {each.find_rank()} {each.describe_slowness()}"
            state.add_notice(text, state.groups[each.group], is_warning=True)


def describe_stragglers(state: JobState) -> dict[int, str]:
    """Return a warning by group."""
    warnings = {}
    for each in state.stragglers.stragglers:
        rank, addresses = each.find_rank(), state.groups[each.group].session.addresses
        host = f" on {addresses[rank].host}" if rank < len(addresses) else ""
        warnings[each.group] = f"rank {rank}{host} {each.describe_slowness()}"
    return warnings
