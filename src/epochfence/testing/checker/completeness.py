"""Finds missing evidence, and decides whether a power loss explains it."""

import math
import signal

from epochfence.testing.checker.evidence import Epoch, Evidence
from epochfence.testing.checker.faults import SERVICE
from epochfence.testing.checker.files import HistoryFile
from epochfence.testing.checker.report import PROMISE_TITLES, Promise

WRITEBACK_SECONDS = 60.0
"""The age of the oldest record that a power loss can take. Linux writes back after about 35 s."""
DELIVERY_SECONDS = 0.1
"""A record can take effect in another process this long after its writer has lost power."""
INTERRUPTION_ADVICE = "pass --interrupted if the files are complete copies of a job that was killed"


def _has_lost_power(evidence: Evidence, group: int, time: float) -> bool:
    losses = evidence.faults.power_loss_times.get(group, ())
    return any(-DELIVERY_SECONDS <= lost_at - time <= WRITEBACK_SECONDS for lost_at in losses)


def _has_lost_tail(evidence: Evidence, file: HistoryFile, time: float) -> bool:
    """Return whether `file` shows a power loss that can have taken a record of `time`."""
    if evidence.faults.is_present:
        is_interrupted = file.is_torn
    else:
        is_restarted = file.replaced_at < math.inf
        is_interrupted = evidence.is_declared_interrupted and (file.is_torn or is_restarted)
    return (
        is_interrupted
        and file.exit_code in (None, -signal.SIGKILL)
        and file.started_at <= time <= min(file.ended_at + WRITEBACK_SECONDS, file.replaced_at)
    )


def is_loss_explained(
    evidence: Evidence, group: int, files: list[HistoryFile], time: float
) -> bool:
    """Return whether a power loss can have taken a record of `time` from the end of `files`."""
    return _has_lost_power(evidence, group, time) or any(
        _has_lost_tail(evidence, file, time) for file in files
    )


def report_missing_record(
    evidence: Evidence, epoch: Epoch, step: int, group: int, rank: int, text: str
) -> None:
    """Judge a saved step that lacks a record of one rank. `text` describes the violation."""
    members = evidence.find_participants(epoch, group, rank)
    # A torn file that shows no epoch at all is missing evidence.
    earlier_members = [m for m in evidence.members.get((group, rank), []) if m.epoch]
    files = [member.file for member in members or earlier_members]
    time = evidence.get_saved_time(step)
    if any(member.committed_step >= step or member.epoch > epoch.number for member in members):
        evidence.add_violation("P1", text)
    elif is_loss_explained(evidence, group, files, time):
        evidence.counts["records_lost_with_power"] += 1
    elif members and any(
        file.ended_at > time or (file.exit_code is not None and file.exited_at < time)
        for file in files
    ):
        evidence.add_violation("P1", text)
    else:
        text = f"no file of rank {rank} of group {group} covers all steps of epoch {epoch.number}"
        advice = "" if evidence.faults.is_present else f"; {INTERRUPTION_ADVICE}"
        evidence.add_gap(("P1", "P2", "P3", "P7", "P8"), text + advice)


def check_history_end(evidence: Evidence) -> None:
    """Without a fault log, only the end of a run shows that the files are not all truncated."""
    if evidence.faults.is_present or evidence.is_declared_interrupted or not evidence.commits:
        return
    if (step := max(evidence.commits)) not in evidence.final_steps:
        text = f"no run ends at the last recorded step {step}, so the files may be truncated"
        evidence.add_gap(tuple(PROMISE_TITLES), f"{text}; {INTERRUPTION_ADVICE}")


def check_completeness(evidence: Evidence, *, has_workload: bool) -> None:
    _check_service_files(evidence)
    promises: tuple[Promise, ...] = ("P5", "P6")
    faults, members = evidence.faults, evidence.list_members()
    if not faults.is_present:
        # A test cluster writes both files. A launcher writes no fault log.
        if has_workload and not evidence.has_launcher:
            evidence.add_gap(promises, "the test cluster's chaos.jsonl is missing or empty")
        return
    started_pids = {start.pid for _, start in faults.starts}
    unrecorded = [
        file.name
        for file in [*(m.file for m in members), *(service.file for service in evidence.services)]
        if file.pid is not None and (file.pid not in started_pids or file.exit_code is None)
    ]
    if len(unrecorded) > evidence.torn_fault_log_count:
        text = f"lacks the start or exit of {len(unrecorded)} processes, such as {unrecorded[0]}"
        evidence.add_gap(promises, f"chaos.jsonl {text}")


def _check_service_files(evidence: Evidence) -> None:
    promises: tuple[Promise, ...] = ("P3", "P4")
    services = {service.service_id: service for service in evidence.services}
    for term, time in evidence.directing_terms.items():
        service = services.get(term[1]) if term else None
        files = [service.file] if service else []
        is_logged = service is not None and service.term >= term
        if not is_logged and not is_loss_explained(evidence, SERVICE, files, time):
            # That file also has the operator's resizes and rollbacks.
            evidence.add_gap((*promises, "P5", "P7", "P8"), f"no service file has term {term}")
    # A service syncs its log before it writes its history, so a kill can take the last records.
    interrupted = [s for s in evidence.services if s.file.is_torn or s.file.replaced_at < math.inf]
    unlogged_steps = [
        step
        for step in sorted(evidence.commits.keys() - evidence.logged_at.keys())
        if not any(service.term and service.saved_step == step - 1 for service in interrupted)
        and not is_loss_explained(
            evidence,
            SERVICE,
            [service.file for service in interrupted if 0 <= service.saved_step < step],
            evidence.get_saved_time(step),
        )
    ]
    if unlogged_steps:
        text = f"{len(unlogged_steps)} commit records, the first of step {unlogged_steps[0]}"
        evidence.add_gap(promises, f"the service files lack {text}")
    for number in sorted(evidence.epochs.keys() - evidence.logged_epochs):
        epoch = evidence.epochs[number]
        service = services.get(epoch.term[1])
        is_in_tail = service is not None and service in interrupted and service.epoch < number
        if not is_in_tail and not _has_lost_power(evidence, SERVICE, epoch.time):
            evidence.add_gap(promises, f"no service file has epoch {number}")
