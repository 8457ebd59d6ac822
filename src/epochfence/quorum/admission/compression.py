"""The groups' agreement on `gradient_compression`, and the advice to use it."""

from collections import Counter

from epochfence.protocol.service_messages import COMPRESSION_KEY
from epochfence.quorum.admission.sessions import refuse_group
from epochfence.quorum.state import Group, JobState

MIN_WAIT_SHARE = 0.25
MIN_WAIT_SECONDS = 0.05
MIN_UPDATE_BYTES = 1 << 20
MAX_LINK_BYTES_PER_SECOND = 0.25e9
"""If the wait could carry the update at a higher rate, the codec would cost much of the gain."""


def _get_compression(group: Group) -> str:
    assert group.session.report is not None
    return group.session.report.environment.get(COMPRESSION_KEY, "None")


def refuse_other_compressions(state: JobState) -> None:
    """Keep the members' value, or else that of most groups. It is not stored, so a run chooses."""
    groups = [group for group in state.groups if group.has_reported]
    voters = [group for group in groups if group.is_member] or groups
    if len(set(map(_get_compression, groups))) < 2:
        return
    ((expected, count),) = Counter(map(_get_compression, voters)).most_common(1)
    for group in groups:
        if (value := _get_compression(group)) != expected:
            reason = (
                f"group {group.id} has {COMPRESSION_KEY}={value}, but {count} running groups have "
                f"{COMPRESSION_KEY}={expected}; to change it, stop all groups first"
            )
            refuse_group(state, group, reason)


def suggest_compression(state: JobState, step_seconds: float | None) -> tuple[str, ...]:
    members = [group for group in state.get_members() if group.has_reported]
    if not step_seconds or len(members) < 2 or _get_compression(members[0]) != "None":
        return ()
    # All contributors but the slowest also wait for a computation. A spare reports zero.
    waits = filter(None, (group.steps.reduce_wait_seconds for group in members))
    wait_seconds = min(min(waits, default=0.0), step_seconds)
    update_bytes = state.checkpoints.update_bytes
    is_limited = MIN_UPDATE_BYTES <= update_bytes <= wait_seconds * MAX_LINK_BYTES_PER_SECOND
    if not is_limited or wait_seconds < max(MIN_WAIT_SECONDS, MIN_WAIT_SHARE * step_seconds):
        return ()
    return (
        f"{wait_seconds / step_seconds:.0%} of each step waits for the all-reduce; "
        f'{COMPRESSION_KEY}="int4" sends about a quarter of the bytes of bfloat16',
    )
