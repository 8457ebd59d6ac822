"""Chooses which group's initial state becomes step 0, and tells those whose state is replaced."""

from collections import Counter
from collections.abc import Callable, Hashable
from typing import TypeVar

from msgspec.structs import replace

from epochfence.protocol.inputs import Declaration, ReplacementNotice
from epochfence.protocol.records import AdoptedStep, Checksums, Claim, JobOrigin, StepValue
from epochfence.protocol.schedule import BatchPosition
from epochfence.protocol.service_messages import Exclude, PrepareSource
from epochfence.quorum.admission.sessions import refuse_group
from epochfence.quorum.epochs.membership import ARRIVAL_LIMIT_SECONDS
from epochfence.quorum.epochs.removal import remove_member
from epochfence.quorum.failover.recovery import is_step_zero_refuted
from epochfence.quorum.replication.checkpoints import get_head_holders
from epochfence.quorum.replication.transfers import abort_all_transfers
from epochfence.quorum.state import Group, JobState, format_groups

RESTORE_RETRY_SECONDS = 1.0
MAX_LISTED_STATES = 8
KeyT = TypeVar("KeyT", bound=Hashable)


def _partition_groups(
    state: JobState, groups: list[Group], get_key: Callable[[Declaration], KeyT | None]
) -> dict[KeyT, list[int]]:
    """Return the ids of `groups` by the key of their declaration, unless that is None."""
    parts: dict[KeyT, list[int]] = {}
    for group in groups:
        if (key := get_key(state.declarations.get_declaration(group.id))) is not None:
            parts.setdefault(key, []).append(group.id)
    return parts


def _find_declared_sources(state: JobState) -> list[Group]:
    """Return the groups that `initial_state_group` names, or else those that loaded an export."""
    if named := _partition_groups(state, state.groups, lambda d: d.initial_state_group):
        return [group for group in state.groups if group.id in named]
    return [g for g in state.groups if state.declarations.get_declaration(g.id).export]


def _is_group_zero_required(state: JobState) -> bool:
    """As in DistributedDataParallel, only group 0 may have loaded a checkpoint."""
    if _is_wait_waived(state) or _find_declared_sources(state):
        return False
    states = _partition_groups(state, state.groups, lambda d: d.initial_checksums or None)
    return bool(states) and all(len(ids) == 1 for ids in states.values())


def _find_designated_groups(state: JobState) -> list[Group]:
    return state.groups[:1] if _is_group_zero_required(state) else _find_declared_sources(state)


def is_waiting_for_group_zero(state: JobState) -> bool:
    return bool(find_awaited_groups(state) == [0] and _is_group_zero_required(state))


def _is_wait_waived(state: JobState) -> bool:
    recovery = state.recovery
    return recovery.is_forced or recovery.allows_new_job or recovery.allows_any_initial_state


def _find_ambiguity(state: JobState) -> str | None:
    """Return why no initial state can be chosen without a guess."""
    named = _partition_groups(state, state.groups, lambda d: d.initial_state_group)
    if len(named) > 1 or any(source not in range(len(state.groups)) for source in named):
        values = (f"initial_state_group={s} on {format_groups(ids)}" for s, ids in named.items())
        return f"{'; '.join(values)}; expected one value in 0..{len(state.groups) - 1}"
    candidates = _find_designated_groups(state) or state.groups
    parts = _partition_groups(state, candidates, lambda d: d.export or None)
    if len(parts) < 2:
        states = _partition_groups(state, candidates, lambda d: d.initial_checksums or None)
        # States that all differ are random. If only some are equal, one may be a checkpoint.
        if len(states) == 1 or all(len(ids) == 1 for ids in states.values()):
            return None
        parts = {f"state {number}": ids for number, ids in enumerate(states.values(), 1)}
    listed = [f"{name} on {format_groups(ids)}" for name, ids in parts.items()]
    return (
        f"the initial states of the groups differ ({'; '.join(listed[:MAX_LISTED_STATES])}); give "
        "all groups the same state, or name the group whose state becomes step 0 with "
        "initial_state_group= or EPOCHFENCE_INITIAL_STATE_GROUP"
    )


def find_awaited_groups(state: JobState) -> list[int]:
    """Return the groups without whose initial state step 0 is not chosen yet."""
    if state.commit or state.is_adopted_step_claimed or (state.adopted and get_head_holders(state)):
        return []
    missing = [g for g in state.groups if g.position is None or not state.is_responsive(g)]
    designated = _find_designated_groups(state)
    if designated and set(designated).issubset(missing):
        return [group.id for group in designated]
    if state.run_start.requires_all_groups:
        return [group.id for group in missing]
    timeout = max(ARRIVAL_LIMIT_SECONDS, state.settings.progress_timeout)
    return [
        group.id
        for group in missing
        if (state.now < state.run_start.first_position_at + timeout or state.is_extended(group))
        and ((group.is_learner and state.is_responsive(group)) or _is_state_unknown(state, group))
    ]


def _is_state_unknown(state: JobState, group: Group) -> bool:
    if group.id in state.declarations.foreign_state_groups:
        return False
    is_first_choice = state.epoch is None and state.adopted is None and not _is_wait_waived(state)
    declaration = state.declarations.get_declaration(group.id)
    return is_first_choice and not declaration.initial_checksums and not group.departure.has_started


def _get_batch_position(group: Group) -> BatchPosition | None:
    return group.session.hello.batch_position if group.session.hello else None


def _record_origin(state: JobState, source: Group) -> None:
    assert state.job is not None and state.head is not None
    checksums, holders = state.head.checksums, get_head_holders(state)
    # A position belongs to a state, so those of the groups that hold step 0 take precedence.
    positions = Counter(filter(None, map(_get_batch_position, holders)))
    positions = positions or Counter(filter(None, map(_get_batch_position, state.groups)))
    position = positions.most_common(1)[0][0] if positions else BatchPosition()
    states = _partition_groups(state, state.groups, lambda d: d.initial_checksums or None)
    replaced = [index for key, ids in states.items() if key != checksums for index in ids]
    export = state.declarations.get_declaration(source.id).export
    origin = JobOrigin(source.id, export, () if replaced else checksums, str(position))
    state.history.configure_job(replace(state.job, origin=origin))
    if replaced:
        text = f"the initial state of group {source.id} becomes step 0"
        _report_replacement(state, replaced, text)
    if others := [g.id for g in state.groups if _get_batch_position(g) not in (None, position)]:
        _report_replacement(state, others, f"batch_position={position} starts the job")


def _report_replacement(state: JobState, group_ids: list[int], choice: str) -> None:
    text = f"{choice} and replaces that of {format_groups(group_ids)}"
    state.add_notice(text)
    notice = ReplacementNotice(text, is_warning=True)
    state.send_message((state.groups[index] for index in group_ids), notice)


def report_resumed_state(state: JobState, group: Group) -> None:
    """Tell a group that arrives after the choice of step 0 what replaces its initial state."""
    assert state.job is not None
    declaration, origin = state.declarations.get_declaration(group.id), state.job.origin
    head = state.adopted.value if state.adopted and state.adopted.claims else state.head
    if head is None or group.is_member or not declaration.initial_checksums:
        return
    unused = []
    if declaration.export not in ("", origin.export):
        unused.append(declaration.export)
    elif origin.common_checksums not in ((), declaration.initial_checksums):
        unused.append("an initial state that differs from the job's step 0")
    if (position := _get_batch_position(group)) and str(position) != origin.batch_position:
        unused.append(f"batch_position={position}")
    text = f"job {state.job.full_id} continues from its step {head.step}"
    if unused:
        text = (
            f"group {group.id} was given {' and '.join(unused)}, which has no effect: {text}; to "
            "start from the given state, use new data directories (--data-dir) for the service "
            "and all members"
        )
    else:
        text += f", which replaces {declaration.export or 'the initial state'} on group {group.id}"
        text += "" if origin.group is None else f"; step 0 was the state of group {origin.group}"
    state.send_message([group], ReplacementNotice(text, is_warning=bool(unused)))


def _replace_initial_state(state: JobState, checksums: Checksums | None) -> None:
    state.history.adopt_step(
        AdoptedStep(StepValue(0, checksums, ("",) * len(checksums))) if checksums else None
    )
    abort_all_transfers(state, "the initial state changed")
    for group in state.groups:
        remove_member(state, group, "holds an abandoned initial state", is_failure=False)
        group.reset_heal()


def _is_adopted_step_recoverable(state: JobState) -> bool:
    """Return whether a group has acknowledged the adopted step 0, and no copy of it has failed.

    It may be saved although another group lacks the acknowledgement, whose disk may be old.
    """
    assert state.adopted is not None
    value, epoch = state.adopted.value, state.epoch
    reported = (report.progress.acknowledgement for report in state.recovery.reports.values())
    if epoch is None or not any(entry and entry.value == value for entry in reported):
        return False
    if is_step_zero_refuted(state, Claim(epoch.number, 0, epoch.groups, is_first_step=True)):
        return False
    return all(g.heal.failed_snapshot != value.snapshot for g in state.groups)


def is_replacement_pending(state: JobState) -> bool:
    """Return whether the choice of a new step 0 awaits only the positions of responsive learners.

    A heal to the adopted one would outdate the position on which its learner is then admitted.
    """
    awaited = [state.groups[index] for index in find_awaited_groups(state)]
    if not (awaited and state.adopted) or _is_adopted_step_recoverable(state):
        return False
    return all(group.is_learner and state.is_responsive(group) for group in awaited)


def choose_initial_state(state: JobState) -> None:
    """Before step 0 is saved, make the state of the lowest eligible group the head."""
    if state.commit or state.is_adopted_step_claimed:
        return
    if state.adopted and (get_head_holders(state) or _is_adopted_step_recoverable(state)):
        return
    if find_awaited_groups(state):
        return
    learners = [group for group in state.groups if group.is_learner and state.is_responsive(group)]
    if reason := _find_ambiguity(state):
        state.run_start.record_ambiguity()
        for group in learners:
            refuse_group(state, group, reason)
        return
    eligible = set(_find_designated_groups(state) or learners)
    positions = {g: g.position for g in learners if g in eligible and g.position}
    whole = [g for g, position in positions.items() if position.checksums and not position.is_mixed]
    mixed = [group for group, position in positions.items() if position.is_mixed]
    if whole:
        _replace_initial_state(state, positions[whole[0]].checksums)
        _record_origin(state, whole[0])
        state.send_message(get_head_holders(state), PrepareSource())
    elif mixed and state.has_reached(state.run_start.restore_requested_at + RESTORE_RETRY_SECONDS):
        state.run_start.record_restore_request(state.now)
        _replace_initial_state(state, None)
        reason = "no group holds a whole initial state"
        state.send_message(mixed, Exclude(reason, None, restores_initial_state=True))
