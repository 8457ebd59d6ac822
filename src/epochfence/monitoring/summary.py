"""Conclusions from a Status that the dashboard, the terminal view and the metrics share."""

import heapq
import statistics
from collections import Counter
from collections.abc import Iterator
from typing import Literal, get_args

from epochfence.monitoring.advice import STALL_TITLES, select_advice
from epochfence.monitoring.text import format_duration
from epochfence.protocol.incidents import IncidentKind, IncidentTotal
from epochfence.protocol.records import Record
from epochfence.protocol.status import (
    GroupState,
    GroupStatus,
    StallKind,
    Status,
    TransferStatus,
    UploadStatus,
)

JobPhase = Literal[
    "training", "starting", "stalled", "rolling back", "standby", "stopped", "finished"
]
GROUP_STATES: tuple[GroupState, ...] = get_args(GroupState)
STALL_KINDS: tuple[StallKind, ...] = get_args(StallKind)
ACTIVE_STATES: tuple[GroupState, ...] = ("training", "spare", "draining")
SLOWEST_GROUP_COUNT = 5
MAX_GROUP_WARNINGS = 5
MAX_NAMED_GROUPS = 8
MIN_OVERDUE_SECONDS = 5.0
OVERDUE_STEP_COUNT = 3
MIN_SUSPECT_FAULT_COUNT = 3


class Summary(Record, frozen=True):
    phase: JobPhase
    headline: str
    advice: str | None
    """What to do about the stall."""
    warnings: tuple[str, ...]
    notes: tuple[str, ...]
    last_day: str
    state_counts: dict[GroupState, int]
    active_group_count: int
    """Responsive members. The epoch of a stalled job still lists its failed groups."""
    slowest_groups: tuple[GroupStatus, ...]
    """The contributors with the longest last computation, slowest first."""
    median_compute_seconds: float | None


def _format_count(count: int, noun: str) -> str:
    plural = f"{noun[:-1]}ies" if noun.endswith("y") else f"{noun}s"
    return f"{count} {noun if count == 1 else plural}"


def describe_totals(totals: dict[IncidentKind, IncidentTotal]) -> str:
    counts = [_format_count(total.count, kind.replace("_", " ")) for kind, total in totals.items()]
    seconds = sum(total.seconds_lost for total in totals.values())
    return f"{', '.join(counts)}; {format_duration(seconds)} lost" if counts else "no incidents"


def _describe_phase(status: Status, active_count: int) -> tuple[JobPhase, str]:
    if status.is_finished or status.has_run_ended:
        step = "its last step" if status.saved_step is None else f"step {status.saved_step}"
        return "finished", f"The run has ended, and {step} is saved"
    is_drained = all(group.state == "drained" for group in status.group_details)
    if is_drained and status.stall_kind != "standby":  # A standby's roster may be outdated.
        return "stopped", "All groups were drained; start them again to resume the job"
    if status.is_starting:
        return "starting", "Enough groups are starting or healing"
    if kind := status.stall_kind:
        phases: dict[StallKind, JobPhase] = {"rolling_back": "rolling back", "standby": "standby"}
        return phases.get(kind, "stalled"), STALL_TITLES[kind]
    if status.saved_step is None:
        return "starting", "The groups are saving their first step"
    margin = active_count - status.min_replicas
    if margin <= 0:
        return "training", "Training at the minimum group count"
    return "training", f"Training, and can lose {_format_count(margin, 'group')} without a stall"


def _iter_group_warnings(status: Status) -> Iterator[str]:
    groups_by_text: dict[str, list[int]] = {}
    for group in status.group_details:
        if group.warning and group.state in ACTIVE_STATES:
            groups_by_text.setdefault(group.warning, []).append(group.group)
    for text, groups in list(groups_by_text.items())[:MAX_GROUP_WARNINGS]:
        names = ", ".join(map(str, groups[:MAX_NAMED_GROUPS]))
        if others := groups[MAX_NAMED_GROUPS:]:
            names += f" and {len(others)} more"
        yield f"{'Groups' if groups[1:] else 'Group'} {names}: {text}."


def _iter_warnings(status: Status, phase: JobPhase, active_count: int) -> Iterator[str]:
    if phase == "training" and active_count <= status.min_replicas:
        remedy = "Bring back the groups that are not training"
        if active_count >= status.group_count:
            remedy = "`epochfence resize` adds groups or lowers the minimum"
        yield f"One more failure stalls the job: its minimum is {status.min_replicas}. {remedy}."
    age = status.saved_step_age_seconds or 0.0
    overdue_seconds = max(MIN_OVERDUE_SECONDS, OVERDUE_STEP_COUNT * (status.step_seconds or age))
    if phase == "training" and age > overdue_seconds:
        yield (
            f"No step was saved for {format_duration(age)}, although a step takes "
            f"{format_duration(status.step_seconds)}. All groups may be evaluating, or hung."
        )
    for refusal in status.refusals:
        subject = "A client" if refusal.group is None else f"Group {refusal.group}"
        yield f"{subject} on {refusal.host} was refused: {refusal.reason}."
    yield from _iter_group_warnings(status)
    if status.upload and status.upload.error:
        yield f"Uploads fail: {status.upload.error}."
    if count := len(status.quarantined_batches):
        yield f"{count} batches quarantined; see `epochfence batches`."
    # With a single host, there is no other machine to compare it with.
    host_count = len({group.host for group in status.group_details if group.host})
    if phase == "training" and status.incidents.hosts and host_count > 1:
        recent_hosts = {incident.host for incident in status.incidents.recent}
        worst, *others = status.incidents.hosts
        threshold = max(MIN_SUSPECT_FAULT_COUNT, 2 * others[0].fault_count if others else 0)
        if worst.fault_count >= threshold and worst.host in recent_hosts:
            yield (
                f"Host {worst.host} has {worst.fault_count} faults, at least twice as many as any "
                "other. Inspect or replace it."
            )


def _describe_upload(upload: UploadStatus) -> str:
    text = f"{upload.url} has no upload of this job"
    if upload.step is not None:
        age = format_duration(upload.age_seconds)
        text = f"The newest upload in {upload.url} has step {upload.step}, and is {age} old"
    running = "" if upload.running_step is None else f"; uploading step {upload.running_step}"
    return f"{text}{running}."


def _iter_notes(status: Status) -> Iterator[str]:
    if status.upload:
        yield _describe_upload(status.upload)
    if status.operation:
        yield f"In progress: {status.operation}."
    if status.parent_job_id:
        yield f"The last rollback in this job's history was of job {status.parent_job_id}."
    if status.skipped_batches:
        ranges = ", ".join(f"{start} to {end - 1}" for start, end in status.skipped_batches)
        yield f"Skipped batches: {ranges}."
    yield from (f"Suggestion: {suggestion}" for suggestion in status.suggestions)


def create_summary(status: Status) -> Summary:
    counts = Counter(group.state for group in status.group_details)
    timed = [g for g in status.group_details if g.state == "training" and g.compute_seconds > 0]
    active_count = sum(counts[state] for state in ACTIVE_STATES)
    phase, headline = _describe_phase(status, active_count)
    kind = None if phase in ("finished", "stopped") else status.stall_kind
    return Summary(
        phase,
        headline,
        select_advice(kind, status.stall_reason or "") if kind else None,
        tuple(_iter_warnings(status, phase, active_count)),
        tuple(_iter_notes(status)),
        describe_totals(status.incidents.last_day),
        {state: counts[state] for state in GROUP_STATES},
        active_count,
        tuple(heapq.nlargest(SLOWEST_GROUP_COUNT, timed, key=lambda g: g.compute_seconds)),
        statistics.median(group.compute_seconds for group in timed) if timed else None,
    )


def select_transfers(status: Status, limit: int) -> tuple[TransferStatus, ...]:
    """Return at most `limit` transfers, starting with those that cannot finish."""
    ordered = sorted(
        status.transfers, key=lambda t: not (t.is_falling_behind or t.progress.missing)
    )
    return tuple(ordered[:limit])
