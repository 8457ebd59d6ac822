"""Gives a job a new id where it continues without a proof that no saved step is abandoned."""

from msgspec.structs import replace

from epochfence.protocol.records import JobRecord
from epochfence.quorum.state import JobState
from epochfence.quorum.store.index import find_newest_job
from epochfence.recovery.head import derive_job

MIN_ID_OFFSET = 10**9
"""Above every epoch number. The names of exports sort by an id number of 10 digits."""
MAX_ID_INCREMENT = 10**7


def assign_new_id(state: JobState, job: JobRecord) -> JobRecord:
    """An unseen history may have used the same step and epoch numbers, also after its own force."""
    increment = 1 + (state.term.service_id + state.term.counter) % MAX_ID_INCREMENT
    return replace(job, id_offset=max(job.id_offset, MIN_ID_OFFSET) + increment)


def find_forced_size(state: JobState, job: JobRecord, *, is_recovered: bool) -> JobRecord | None:
    """Return `job` with the size of the options, if only their minimum lets it continue."""
    options = state.options
    responsive = [g.id for g in state.groups[: job.group_count] if state.is_responsive(g)]
    if state.history.rollback or not options.min_replicas <= len(responsive) < job.min_replicas:
        return None
    if not job.resize_epoch:
        if sum(group < options.group_count for group in responsive) < options.min_replicas:
            return None
        return replace(job, group_count=options.group_count, min_replicas=options.min_replicas)
    # After a resize, the options are usually stale.
    return replace(job, min_replicas=options.min_replicas) if is_recovered else None


def start_generation(
    state: JobState, *, was_recovered: bool = False, job: JobRecord | None = None
) -> None:
    """Make the next epoch newer than any history that a forced recovery has not seen."""
    if state.epoch is None:
        return
    job = job or derive_job(state.epoch, state.history.logged_commit)
    stored = find_newest_job(state, job.job_id) or job
    job = replace(job, generation=max(job.generation, stored.generation) + 1)
    job = find_forced_size(state, job, is_recovered=was_recovered) or job
    state.adopt_size(job)
    state.history.configure_job(assign_new_id(state, job))
    state.change.drop_proposal()
    state.change.add_cause("forced recovery")
