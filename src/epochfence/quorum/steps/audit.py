"""Finds a group that computes wrong gradients, which equal checksums cannot reveal.

The next contributor repeats one batch of each list. If their digests differ, a third one decides.
No contributor starts its all-reduce before the verdict, so no recovery can save a failed attempt.
"""

from bisect import bisect_left
from collections.abc import Collection

import xxhash

from epochfence.protocol.records import NO_STEP, AuditFailure, Schedule
from epochfence.protocol.schedule import list_contributors
from epochfence.protocol.service_messages import AuditDirective, AuditReport
from epochfence.quorum.epochs.removal import remove_member
from epochfence.quorum.state import Group, JobState, format_groups

MAX_SILENT_REPEATS = 1
"""One repetition ends a transient error. After that, the status shows a stall."""


def _get_identity(group: Group) -> str:
    hello = group.session.hello
    hosts = (address.host for address in group.session.addresses or ())
    identity = (hello and (hello.launcher_id or hello.process_id), *hosts)
    return xxhash.xxh3_128_hexdigest(repr(identity).encode())


def find_audit_failure(state: JobState, group: Group) -> AuditFailure | None:
    """Return why `group` must stay out of the job."""
    failure = state.suspicion.audit_failures.get(group.id)
    return failure if failure and failure.identity == _get_identity(group) else None


def recover_audit_failures(state: JobState) -> None:
    """Adopt the verdicts of the recovered epoch."""
    failures = state.epoch.audit_failures if state.epoch else {}
    for group in state.groups:
        if failure := failures.get(group.id):
            state.suspicion.record_audit_failure(group.id, failure)
            group.record_cause(failure.reason)


def list_next_audit_failures(
    state: JobState, group_ids: Collection[int]
) -> dict[int, AuditFailure]:
    """Return the verdicts for the record of an epoch of `group_ids`."""
    failures = state.suspicion.audit_failures
    return {group: failure for group, failure in failures.items() if group not in group_ids}


def lift_audit_failures(state: JobState) -> None:
    """Let an uncordoned machine return. A verdict stays while its processes are connected."""
    for group in state.groups:
        if not (group.has_reported and find_audit_failure(state, group)):
            state.suspicion.remove_audit_failure(group.id)


def plan_admission_audits(
    previous: Schedule, schedule: Schedule, group_ids: Collection[int], admitted: Collection[int]
) -> dict[int, int]:
    """Return the step of `schedule` that first compares a gradient of each unaudited group.

    An admitted group may run on a faulty machine whose verdict no longer applies, or was lost.
    """
    first_step, audits = schedule.first_step, previous.admission_audits
    pending = {group for group, step in audits.items() if step == NO_STEP or step >= first_step}
    audits = dict.fromkeys(sorted(pending.union(admitted).intersection(group_ids)), NO_STEP)
    # After the explicit rows, the contributors change only with the global batch.
    regular_step = first_step + len(schedule.batch_lists)
    ramp_steps = (step for step, _ in schedule.batch_counts if step > regular_step)
    for step in reversed([*range(first_step, regular_step + 1), *ramp_steps]):
        if len(contributors := list_contributors(schedule, step)) > 1:
            audits.update((group, step) for group in contributors if group in audits)
    return audits


def _remove_loser(state: JobState, digests: dict[int, tuple[str, ...]], batch_index: int) -> None:
    """Two of the three `digests` are equal."""
    values = list(digests.values())
    (loser,) = (group for group, value in digests.items() if values.count(value) == 1)
    expected = next(value for value in values if value != digests[loser])
    ranks = tuple(rank for rank, value in enumerate(expected) if value != digests[loser][rank])
    reason = (
        f"failed the audit of step {state.saved_step + 1}: its gradient of batch {batch_index} "
        f"differs from that of {format_groups(digests.keys() - {loser})}"
    )
    group = state.groups[loser]
    state.suspicion.record_audit_failure(loser, AuditFailure(_get_identity(group), ranks, reason))
    remove_member(state, group, reason, rank=ranks[0] if len(ranks) == 1 else None)


def _review_batch(state: JobState, contributors: list[int], owner: int) -> None:
    audit, position = state.attempt.tally.audit, bisect_left(contributors, owner)
    batch_index = audit.reports[owner].batch_index
    digests = {owner: audit.reports[owner].digests}
    for offset in range(1, min(3, len(contributors))):
        group = contributors[(position + offset) % len(contributors)]
        report = audit.reports.get(group)
        if report is None or batch_index not in report.probes:
            if batch_index not in audit.requests.setdefault(group, set()):
                audit.requests[group].add(batch_index)
                directive = AuditDirective(*state.attempt_order, (batch_index,))
                state.send_message([state.groups[group]], directive)
            return
        digests[group] = report.probes[batch_index]
        if len(set(digests.values())) == 1:
            break
    distinct_count = len(set(digests.values()))
    if (len(digests), distinct_count) == (3, 2):
        _remove_loser(state, digests, batch_index)
    else:
        audit.results[owner] = distinct_count == 1


def _repeat_computations(state: JobState, contributors: list[int]) -> None:
    attempt, audit = state.attempt, state.attempt.tally.audit
    owner = min(group for group, is_confirmed in audit.results.items() if not is_confirmed)
    text = (
        f"no two groups compute the same gradient of batch {audit.reports[owner].batch_index} in "
        f"the audit of step {state.saved_step + 1}"
    )
    if attempt.failure_streak >= MAX_SILENT_REPEATS:
        advice = "add a third group" if len(contributors) < 3 else "make the step deterministic"
        attempt.report_stall("audit_mismatch", f"{text}; {advice}, or pass --audit-interval 0")
    else:
        state.add_notice(f"{text}; all groups compute it again")
    attempt.count_failure()
    audit.clear_reports()
    directive = AuditDirective(*state.attempt_order, is_repeated=True)
    state.send_message((state.groups[group] for group in contributors), directive)
    state.request_advance()


def handle_audit_report(state: JobState, group: Group, report: AuditReport) -> None:
    audit, order = state.attempt.tally.audit, state.attempt_order
    contributors = sorted(list_contributors(state.schedule, report.step))
    if len(audit.results) == len(contributors):  # The group has missed the verdict.
        state.send_message([group], AuditDirective(*order, is_passed=True))
        return
    # A request may have been lost with the group's previous session.
    if missing := audit.requests.get(group.id, set()) - report.probes.keys():
        state.send_message([group], AuditDirective(*order, tuple(sorted(missing))))
    audit.add_report(group.id, report)
    for owner in sorted({group.id, *(audit.owners[i] for i in report.probes if i in audit.owners)}):
        _review_batch(state, contributors, owner)
    if len(audit.results) < len(contributors):
        return
    if all(audit.results.values()):
        members = (state.groups[each] for each in contributors)
        state.send_message(members, AuditDirective(*order, is_passed=True))
    else:
        _repeat_computations(state, contributors)
