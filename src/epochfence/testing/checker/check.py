"""Reads every file of a history once, then runs the checks that span processes."""

import statistics
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from epochfence.errors import ConfigurationError
from epochfence.testing.checker import timing
from epochfence.testing.checker.batches import check_batches
from epochfence.testing.checker.epochs import check_epochs
from epochfence.testing.checker.evidence import Evidence, Member, Service
from epochfence.testing.checker.files import (
    MEMBER_NAME,
    SERVICE_NAME,
    Event,
    HistoryFile,
    find_history_files,
)
from epochfence.testing.checker.leader_log import LeaderReader
from epochfence.testing.checker.rank_log import RankReader
from epochfence.testing.checker.recompute import check_states
from epochfence.testing.checker.report import EpochSummary, Report
from epochfence.testing.checker.service_log import ServiceReader
from epochfence.testing.checker.steps import check_steps
from epochfence.testing.workload import read_workload_file

CHAOS_FIELDS = {"fault": {"name"}, "exit": {"role", "pid", "exit_code", "is_injected"}}


def _create_readers(evidence: Evidence, file: HistoryFile) -> list[Callable[[Event], None]]:
    if match := SERVICE_NAME.fullmatch(file.name):
        evidence.services.append(Service(file, int(match[1], 16)))
        evidence.counts["service_files"] += 1
        return [ServiceReader(evidence, evidence.services[-1]).read_event]
    if match := MEMBER_NAME.fullmatch(file.name):
        member = Member(file, int(match[1]), int(match[2]))
        evidence.members[member.group, member.rank].append(member)
        evidence.counts["member_files"] += 1
        leader_readers = [] if member.rank else [LeaderReader(evidence, member).read_event]
        return [*leader_readers, RankReader(evidence, member).read_event]

    def read_chaos_event(event: Event) -> None:
        if missing := CHAOS_FIELDS.get(event.kind, set()) - event.body.keys():
            raise KeyError(min(missing))
        evidence.chaos_events.append(event)

    return [read_chaos_event]


def _read_evidence(directory: Path) -> Evidence:
    evidence = Evidence()
    for file in find_history_files(directory):
        readers = _create_readers(evidence, file)
        try:
            for event in file.read_events():
                for read_event in readers:
                    read_event(event)
        except (OSError, ValueError, LookupError, TypeError, AttributeError) as error:
            raise ConfigurationError(
                f"cannot read line {file.line_number} of {file.path}: {error!r}"
            ) from error
        evidence.counts["torn_files"] += file.is_torn
        evidence.ended_at = max(evidence.ended_at, file.ended_at)
    if not evidence.members:
        raise ConfigurationError(
            f"history {directory} has no member files; members write them to EPOCHFENCE_HISTORY_DIR"
        )
    evidence.chaos_events.sort(key=lambda event: event.time)
    return evidence


def check_history(directory: str | Path) -> Report:
    """Check the history of a job whose processes have stopped.

    Raises ConfigurationError if the history is unreadable or has nothing to check.
    """
    directory = Path(directory)
    evidence = _read_evidence(directory)
    workload = read_workload_file(directory)
    check_steps(evidence)
    check_epochs(evidence)
    batches = check_batches(evidence)
    evidence.counts.update(saved_steps=len(evidence.commits), epochs=len(evidence.epochs))
    evidence.counts["recomputed_steps"] = 0
    if workload:
        check_states(evidence, workload, batches)
    steps = timing.summarize_steps(evidence, batches)
    recovery_seconds = timing.check_progress(evidence, steps)
    if not (evidence.violations or evidence.counts["rank_checksums"]):
        raise ConfigurationError(f"no member file of history {directory} has a saved step")

    gaps = [later.time - earlier.time for earlier, later in pairwise(steps)]
    step_seconds = statistics.median(gaps) if gaps else None
    return Report(
        sorted(evidence.violations, key=lambda violation: violation.promise),
        dict(sorted(evidence.counts.items())),
        steps,
        [
            EpochSummary(number, epoch.time, epoch.first_step, epoch.groups, epoch.cause)
            for number, epoch in sorted(evidence.epochs.items())
        ],
        sorted(evidence.transfers.values(), key=lambda transfer: transfer.opened_at),
        timing.measure_stalls(evidence, steps, step_seconds or 0.0),
        recovery_seconds,
        step_seconds,
        max(gaps, default=None),
        timing.compute_goodput(evidence, steps, workload.compute_seconds) if workload else None,
    )
