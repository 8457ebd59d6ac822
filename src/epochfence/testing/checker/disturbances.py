"""P6: every removal of a group, and every exit, needs a fault that explains it."""

import math
from itertools import pairwise

from epochfence.testing.checker.evidence import Epoch, Evidence
from epochfence.testing.checker.faults import SERVICE, get_group
from epochfence.testing.checker.messages import NETWORK_FAULTS, RollBackJob
from epochfence.testing.checker.progress import RESUME_LIMIT_SECONDS

REACTION_SECONDS = 5.0
"""The time by which a removal may follow the end of its fault, or precede the record of an exit."""


def _has_diverged(evidence: Evidence, group: int, epoch: Epoch) -> bool:
    """Return whether `group` acknowledged a result in `epoch` that another group contradicts."""
    return any(
        sent.attempt == other.attempt and sent.value != other.value
        for leader in evidence.find_participants(epoch, group, 0)
        for key, acknowledgements in leader.acknowledgements.items()
        if key[0] == epoch.number
        for sent in acknowledgements
        for other_group in epoch.groups
        for other_leader in evidence.find_participants(epoch, other_group, 0)
        for other in other_leader.acknowledgements.get(key, ())
    )


def _follows_failed_rollback(evidence: Evidence, previous: Epoch, epoch: Epoch) -> bool:
    """A rollback that fails has removed all groups. One that is refused removes none."""
    continuing = set(epoch.groups) - evidence.admitting_epochs.get(epoch.number, set())
    if any(evidence.find_participants(epoch, group, 0) for group in continuing):
        return False
    return any(
        isinstance(command, RollBackJob) and previous.time - REACTION_SECONDS <= time <= epoch.time
        for time, command in evidence.operations
    )


def _is_removal_explained(
    evidence: Evidence, group: int, admitted_at: float, previous: Epoch, epoch: Epoch
) -> bool:
    if group >= epoch.group_count or epoch.fork != previous.fork:
        return True  # `check_operations` requires the operator's command.
    faults, since = evidence.faults, admitted_at - REACTION_SECONDS
    ranks = [evidence.find_participants(previous, group, r) for r in range(previous.group_size)]
    files = [member.file for members in ranks for member in members]
    pids = {file.pid for file in files} if evidence.is_on_one_machine else set()
    targets = {group, *(get_group(start) for _, start in faults.starts if start.pid in pids)}
    base = epoch.record.base_commit
    last_saved_at = evidence.get_commit_time(base) if base else admitted_at
    for period in (period for period in faults.periods if period.started_at <= epoch.time):
        if period.fault.name in ("resize", "rollback"):
            continue
        is_shared = period.fault.name in NETWORK_FAULTS or SERVICE in period.groups
        if (period.ended_at >= since and targets & period.groups) or (
            is_shared and period.ended_at >= last_saved_at - REACTION_SECONDS
        ):
            return True
    return (
        not all(ranks)
        or _follows_failed_rollback(evidence, previous, epoch)
        or any(max(f.ended_at, f.exited_at - REACTION_SECONDS) <= epoch.time for f in files)
        or any(since <= time <= epoch.time for time in evidence.reported_fault_times[group])
        or _has_diverged(evidence, group, previous)
    )


def check_removals(evidence: Evidence) -> None:
    admitted_at: dict[int, float] = {}
    for (_, previous), (number, epoch) in pairwise(sorted(evidence.epochs.items())):
        continuing = set(epoch.groups) - evidence.admitting_epochs.get(number, set())
        admitted_at = {group: admitted_at.get(group, previous.time) for group in previous.groups}
        for group in sorted(admitted_at.keys() - continuing):
            if _is_removal_explained(evidence, group, admitted_at.pop(group), previous, epoch):
                continue
            text = f"epoch {number} removed group {group} without a recorded fault: {epoch.cause!r}"
            # Only a fault log that declares the job healthy claims to have every fault.
            if evidence.faults.healthy_times:
                evidence.add_violation("P6", text)
            else:
                evidence.add_gap(("P6",), text)


def check_unrecorded_exits(evidence: Evidence) -> None:
    """Without a fault log, a crash that closely follows another group's may result from it."""
    if evidence.faults.is_present:
        return
    files = [(m.group, m.file) for m in evidence.list_members() if not m.is_released]
    files += [(SERVICE, service.file) for service in evidence.services]
    all_files = [file for _, file in files] + [member.file for member in evidence.list_members()]
    # An exit that no process outlasts is the end of the whole job, as in a power loss.
    crashes = sorted(
        (file.ended_at, group, file.name)
        for group, file in files
        if file.replaced_at < math.inf
        and any(o.started_at < file.ended_at and o.ended_at > file.replaced_at for o in all_files)
    )
    for (earlier, first_group, first_name), (later, group, name) in pairwise(crashes):
        if group != first_group and later - earlier < RESUME_LIMIT_SECONDS:
            text = f"{name} ended {later - earlier:.1f} s after {first_name}"
            evidence.add_gap(("P6",), f"{text}, and no chaos.jsonl says why")
