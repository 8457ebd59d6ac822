"""Checks of epochs, transfers and process exits across processes: P3 to P6."""

from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import pairwise

from epochfence.testing.checker.completeness import is_loss_explained
from epochfence.testing.checker.evidence import Epoch, Evidence
from epochfence.testing.checker.faults import SERVICE
from epochfence.testing.checker.messages import TRANSFER_FENCE_PROTOCOL, Exit, Value

MIN_REBALANCE_INTERVAL_STEPS = 8
"""The service compares the groups' speeds once in this many steps."""


def check_epochs(evidence: Evidence) -> None:
    for number, epoch in sorted(evidence.epochs.items()):
        if len(set(epoch.groups)) < epoch.min_replicas:
            text = f"epoch {number} has groups {epoch.groups}; min_replicas={epoch.min_replicas}"
            evidence.add_violation("P5", text)
    if (
        len(job_ids := sorted({epoch.job_id for epoch in evidence.epochs.values() if epoch.base}))
        > 1
    ):
        evidence.add_violation("P3", f"the epochs of one history belong to jobs {job_ids}")
    for member, value, saving_number, number in evidence.stale_commits:
        if number in evidence.epochs and not evidence.epochs[number].has_adopted(
            value, member.rank
        ):
            text = f"{member} adopted step {value.step} of epoch {saving_number} in epoch {number}"
            evidence.add_violation("P3", text)
    _check_incarnations(evidence)
    _check_transfer_ends(evidence)
    _check_epoch_changes(evidence)
    _check_retries(evidence)
    for time, event in evidence.faults.exits:
        _check_exit(evidence, time, event)


def _check_incarnations(evidence: Evidence) -> None:
    groups = {number: set(epoch.groups) for number, epoch in evidence.epochs.items()}
    for (group, rank), members in evidence.members.items():
        entries = Counter(number for member in members for number in member.entered_epochs)
        for number, count in entries.items():
            if count > 1:
                text = f"{count} incarnations of rank {rank} of group {group} entered epoch"
                evidence.add_violation("P3", f"{text} {number}")
            if number in groups and group not in groups[number]:
                text = f"rank {rank} of group {group} entered epoch {number} without being in it"
                evidence.add_violation("P3", text)


def _is_ended_by_crashes(evidence: Evidence, transfer_id: str, epoch: Epoch) -> bool:
    """Return whether no process or log that names the transfer is left, and a fence aborts it."""
    files, services = evidence.transfer_files[transfer_id], evidence.services
    if any(file.ended_at >= epoch.time for file in files):
        return False
    starters = [service for service in services if service.service_id == epoch.term[1]]
    writers = [service for service in services if service.file in files]
    if any(starter.has_log_of(writer) for starter in starters for writer in writers):
        return False
    return epoch.term in evidence.transfer_fence_terms or all(
        starter.file.protocol < TRANSFER_FENCE_PROTOCOL for starter in starters
    )


def _check_transfer_ends(evidence: Evidence) -> None:
    """A transfer that a later epoch follows has an end record, in the file of any service."""
    numbers, next_epochs = sorted(evidence.epochs), dict(evidence.admitted_transfers)
    for transfer_id, transfer in evidence.transfers.items():
        if transfer.state != "open":
            next_epochs.pop(transfer_id, None)
            continue
        for number in numbers[bisect_right(numbers, transfer.epoch) :]:
            # A forced recovery returns to an epoch before those of the history that it abandons.
            if evidence.epochs[number].term >= evidence.transfer_terms[transfer_id]:
                next_epochs[transfer_id] = number
                break
    for transfer_id, number in next_epochs.items():
        if (epoch := evidence.epochs.get(number)) is None:
            continue
        if _is_ended_by_crashes(evidence, transfer_id, epoch):
            evidence.counts["transfers_ended_by_crashes"] += 1
            continue
        writers = [service for service in evidence.services if service.service_id == epoch.term[1]]
        if any(service.epoch >= number for service in writers) or not is_loss_explained(
            evidence, SERVICE, [service.file for service in writers], epoch.time
        ):
            text = f"epoch {number} started, but no record ends transfer {transfer_id}"
            evidence.add_absence("P4", text)


def _has_new_declared_inputs(evidence: Evidence, previous: Epoch, epoch: Epoch) -> bool:
    """Return whether the inputs changed, and a leader has declared each addition or override."""
    old, new = previous.record.job.inputs, epoch.record.job.inputs
    return (
        old != new
        and old.keys() <= new.keys()
        and all(
            item in (evidence.overriding_inputs if item[0] in old else evidence.declared_inputs)
            for item in new.items() - old.items()
        )
    )


def _find_rebalancing_epochs(evidence: Evidence) -> set[int]:
    """Return the epochs with new shares, except those that closely follow other new shares."""
    numbers, last_step = set(), None
    for (_, previous), (number, epoch) in pairwise(sorted(evidence.epochs.items())):
        old, new = previous.record.schedule, epoch.record.schedule
        is_continued = previous.term == epoch.term and previous.fork == epoch.fork
        if not is_continued or old.contributors != new.contributors:
            last_step = None
        elif old.shares != new.shares:
            if last_step is None or epoch.first_step >= last_step + MIN_REBALANCE_INTERVAL_STEPS:
                numbers.add(number)
            last_step = epoch.first_step
    return numbers


def _check_epoch_changes(evidence: Evidence) -> None:
    """A new epoch needs a reason other than a transfer or a learner."""
    rebalancing_epochs = _find_rebalancing_epochs(evidence)
    for (_, previous), (_, epoch) in pairwise(sorted(evidence.epochs.items())):
        if (
            previous.groups == epoch.groups
            and {*epoch.groups} == {*previous.holders} == {*epoch.holders}
            and previous.term == epoch.term
            and (previous.group_count, previous.min_replicas)
            == (epoch.group_count, epoch.min_replicas)
            and previous.record.schedule.quarantined == epoch.record.schedule.quarantined
            and epoch.number not in rebalancing_epochs
            and not _has_new_declared_inputs(evidence, previous, epoch)
            and previous.record.job.store == epoch.record.job.store
            and epoch.number not in evidence.admitting_epochs
            and previous.number not in evidence.faulted_epochs
            and not (previous.adopted and epoch.first_step <= previous.adopted.step)
            and evidence.has_all_leaders(previous)
            and all(
                any(epoch.number in leader.entered_epochs for leader in evidence.members[group, 0])
                for group in epoch.groups
            )
        ):
            evidence.add_violation(
                "P6",
                f"epoch {epoch.number} rebuilt epoch {previous.number} with the same processes, "
                f"none of which had reported a fault; its cause is {epoch.cause!r}",
            )


def _check_retries(evidence: Evidence) -> None:
    """Only a failed all-reduce, a mismatch, a rollback or a recovery aborts an attempt."""
    unexplained = evidence.retried_attempts - evidence.failed_attempts
    values: dict[tuple[int, int, int], set[Value]] = defaultdict(set)
    leaders = (m for (_, rank), members in evidence.members.items() if not rank for m in members)
    for leader in leaders if unexplained else ():
        for (number, step), acknowledgements in leader.acknowledgements.items():
            epoch = evidence.epochs.get(number)
            adopted = [epoch.adopted] if epoch and epoch.adopted else []
            for sent in acknowledgements:
                expected = (value for value in adopted if value.step == step)
                values[number, sent.attempt, step].update([sent.value, *expected])
    unexplained -= {key[:2] for key, distinct in values.items() if len(distinct) > 1}
    for number, attempt in sorted(unexplained):
        epoch = evidence.epochs.get(number)
        if epoch and number not in evidence.recovered_epochs and evidence.has_all_leaders(epoch):
            text = f"attempt {attempt} of epoch {number} was aborted, but no member had failed"
            evidence.add_violation("P6", text)


def _is_fenced(evidence: Evidence, pid: int | None, time: float) -> bool:
    terms = [service.term for service in evidence.services if service.file.pid == pid]
    return any(
        service.term > term and service.file.started_at <= time
        for service in evidence.services
        for term in terms
    )


def _check_exit(evidence: Evidence, time: float, event: Exit) -> None:
    evidence.counts["process_exits"] += 1
    if event.is_injected:
        return
    pid, exit_code = event.pid, event.exit_code
    if event.role == "service":
        name, is_expected = "the service", exit_code == 0 or _is_fenced(evidence, pid, time)
    else:
        name = f"rank {event.rank} of group {event.group}"
        members = evidence.members.get((event.group or 0, event.rank or 0), [])
        is_expected = exit_code == 0 and all(
            member.is_released or member.file.is_torn
            for member in members
            if member.file.pid == pid
        )
    if not is_expected:
        text = f"{name} (pid {pid}) exited with code {exit_code} without an injected fault"
        evidence.add_violation("P6", text)
