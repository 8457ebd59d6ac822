"""Prometheus metrics. No label holds a group id or job text, so the series count is constant."""

from collections import Counter
from collections.abc import Iterator
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from epochfence.monitoring.summary import ACTIVE_STATES, STALL_KINDS, Summary
from epochfence.protocol.incidents import IncidentKind, IncidentTotal
from epochfence.protocol.pool import CordonKind, MachineState
from epochfence.protocol.status import Status

COUNTER_DESCRIPTIONS = {
    "commits": "Saved steps.",
    "contributed_batches": "Batches in saved steps. Its rate is the throughput.",
    "epochs": "Epochs started.",
    "aborted_attempts": "Attempts at a step that were aborted.",
    "removals": "Groups removed from an epoch after a failure.",
    "checksum_mismatches": "Checksums that differed between groups or changed in a computation.",
    "rejected_gradients": "Non-finite gradients that were left out.",
    "stale_messages": "Messages rejected for an old epoch, attempt or session.",
    "refused_connections": "Connections refused for their token, version, job or identity.",
    "transfers_opened": "Transfers opened.",
    "transfers_completed": "Transfers completed.",
    "transfers_aborted": "Transfers aborted.",
    "checkpoints": "Checkpoints completed.",
    "service_pauses": "Times that the service itself did not run for over 0.4 s.",
}


def _list_gauges(status: Status, summary: Summary) -> list[tuple[str, float | None, str]]:
    transfers, slowest, upload = status.transfers, summary.slowest_groups, status.upload
    sync_seconds = [g.sync_seconds for g in status.group_details if g.state in ACTIVE_STATES]
    return [
        ("term", status.term, "The term of the service."),
        ("uptime_seconds", status.uptime_seconds, "Time since the term began."),
        ("epoch", status.epoch, "The current epoch."),
        ("saved_step", status.saved_step, "The last saved step."),
        ("saved_step_age_seconds", status.saved_step_age_seconds, "Time since the last commit."),
        ("checkpoint_step", status.checkpoint_step, "The step of the newest complete checkpoint."),
        ("upload_step", upload.step if upload else None, "The step of the newest complete upload."),
        (
            "upload_age_seconds",
            upload.age_seconds if upload else None,
            "Time since that step was saved.",
        ),
        ("upload_failing", bool(upload.error) if upload else None, "1 while the uploads fail."),
        ("consumed_batches", status.batch_count, "Batches in all saved steps of the job."),
        ("quarantined_batches", len(status.quarantined_batches), "Batches that are left out."),
        ("step_seconds", status.step_seconds, "Median of the recent intervals between commits."),
        ("finished", summary.phase == "finished", "1 once the final step is saved."),
        ("goodput_ratio", status.incidents.goodput, "Share of the job's time that was not lost."),
        ("configured_groups", status.group_count, "The value of --groups."),
        ("min_replicas", status.min_replicas, "The value of --min-replicas."),
        ("group_size", status.group_size, "Members per group."),
        ("epoch_groups", len(status.groups), "Groups in the current epoch."),
        ("contributors", status.contributor_count, "Groups that contribute to the next step."),
        (
            "compute_median_seconds",
            summary.median_compute_seconds,
            "Last gradient computation of the median contributor.",
        ),
        (
            "compute_max_seconds",
            slowest[0].compute_seconds if slowest else None,
            "Last gradient computation of the slowest contributor.",
        ),
        ("slowest_group", slowest[0].group if slowest else None, "Id of the slowest contributor."),
        ("sync_max_seconds", max(sync_seconds, default=None), "Slowest last disk sync of a group."),
        ("open_transfers", len(transfers), "Open transfers."),
        (
            "transfers_falling_behind",
            sum(transfer.is_falling_behind for transfer in transfers),
            "Open transfers whose learner replays more slowly than the job saves steps.",
        ),
        (
            "transfer_remaining_bytes",
            sum(t.progress.total_bytes - t.progress.verified_bytes for t in transfers),
            "Snapshot bytes that the open transfers still need.",
        ),
        (
            "transfer_bytes_per_second",
            sum(transfer.bytes_per_second for transfer in transfers),
            "Combined snapshot rate of the open transfers.",
        ),
    ]


def _iter_incident_metrics(status: Status) -> Iterator[Metric]:
    counts = CounterMetricFamily("epochfence_incidents", "Incidents of the job.", labels=["kind"])
    seconds = CounterMetricFamily("epochfence_lost_seconds", "Time lost to them.", labels=["kind"])
    for kind in get_args(IncidentKind):
        total = status.incidents.totals.get(kind, IncidentTotal())
        counts.add_metric([kind], total.count)
        seconds.add_metric([kind], total.seconds_lost)
    yield from (counts, seconds)
    yield CounterMetricFamily(
        "epochfence_training_seconds", "Time that was not lost.", status.incidents.training_seconds
    )
    yield CounterMetricFamily(
        "epochfence_degraded_seconds",
        "Training time that absent groups and slow steps have cost.",
        status.incidents.degraded_seconds,
    )


def _iter_machine_metrics(status: Status) -> Iterator[Metric]:
    states = Counter(machine.state for machine in status.machines)
    kinds = Counter(machine.cordon_kind for machine in status.machines)
    machines = GaugeMetricFamily("epochfence_machines", "Pool machines by state.", labels=["state"])
    for state in get_args(MachineState):
        machines.add_metric([state], states[state])
    cordons = GaugeMetricFamily("epochfence_cordons", "Cordons by their cause.", labels=["kind"])
    for kind in get_args(CordonKind):
        cordons.add_metric([kind], kinds[kind])
    labels = ["machine_id", "host", "state", "position", "cordon_kind"]
    details = GaugeMetricFamily("epochfence_machine", "One series per pool machine.", labels=labels)
    for each in status.machines:
        position = "" if each.position is None else str(each.position)
        values = [each.machine_id, each.host, each.state, position, each.cordon_kind or ""]
        details.add_metric(values, 1)
    yield from (machines, cordons, details)


class _StatusCollector(Collector):
    def __init__(self, status: Status, summary: Summary) -> None:
        self._status, self._summary = status, summary

    def collect(self) -> Iterator[Metric]:
        status, summary = self._status, self._summary
        for name, value, description in _list_gauges(status, summary):
            # A value of None gives a family without a sample.
            yield GaugeMetricFamily(f"epochfence_{name}", description, value)

        stalled = GaugeMetricFamily("epochfence_stalled", "1 during a stall.", labels=["kind"])
        for kind in STALL_KINDS:
            stalled.add_metric([kind], kind == status.stall_kind and bool(summary.advice))
        yield stalled

        groups = GaugeMetricFamily("epochfence_groups", "Groups by state.", labels=["state"])
        for state, count in summary.state_counts.items():
            groups.add_metric([state], count)
        yield groups
        yield from _iter_incident_metrics(status)
        yield from _iter_machine_metrics(status)

        for name, count in status.counters.items():
            description = COUNTER_DESCRIPTIONS.get(name, name)
            yield CounterMetricFamily(f"epochfence_{name}", description, count)


def encode_metrics(status: Status, summary: Summary) -> bytes:
    return generate_latest(_StatusCollector(status, summary))
