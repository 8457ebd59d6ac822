"""One group's heal, which may span several transfers."""

import math
from collections import deque

from epochfence.protocol.records import Directory, HealProgress, Snapshot, TransferRecord
from epochfence.protocol.service_messages import Report

STEADY_LAG_STEPS = 2
LAG_SAMPLE_SECONDS = 10.0
RATE_SAMPLE_COUNT = 32
REPLAY_INTERVAL_COUNT = 16
"""More than the updates that a learner fetches at once, which may all arrive together."""
MISSING_REPORT_SECONDS = 5.0
"""A new transfer needs some time to find that the same data is still missing."""
RECONNECT_SECONDS = 6.0
"""A leader that hears nothing from the service reconnects and reports well within this time."""


class HealState:
    def __init__(self) -> None:
        self.snapshot: Snapshot | None = None
        self.transfer: TransferRecord | None = None
        self.failed_snapshot: Snapshot | None = None
        self.directory_version = self.min_final_step = 0
        """Those of the last announcement."""
        self._announced_sources: tuple[Report | None, Directory] = (None, {})
        """The report of the session that was sent the directory, which learners share."""
        self.announced_at = self.retry_at = self.reserve_at = -math.inf
        self.progressed_at = 0.0
        self.progress_marker: tuple[int, ...] = ()
        self.marker_changed_at = -math.inf
        self.rate_samples: deque[tuple[float, int]] = deque(maxlen=RATE_SAMPLE_COUNT)
        self._replay_intervals: deque[tuple[float, int]] = deque(maxlen=REPLAY_INTERVAL_COUNT)
        """The seconds, including the fetch, and the steps of each recent advance of the replay."""
        self._behind_since: float | None = None
        self.steady_since = 0.0
        """Since when the lag has stayed within STEADY_LAG_STEPS."""
        self.missed_hold_count = 0
        self._smallest_lag = math.inf
        self.is_throttling = False
        """Its lag did not fall while it replayed, so the job is slowed until it has caught up."""
        self._lag_sample: tuple[float, int] | None = None
        self.report_count = 0
        """Of this incarnation's last reports, each within RECONNECT_SECONDS of the previous one."""
        self._reported_at = -math.inf
        self.idle_since: float | None = None
        """Since when an unfinished copy, or a replay with missing data, has received nothing."""
        self._progress_counters: tuple[int, ...] = ()
        self._is_from_log = False
        self._missing, self._missing_until = "", -math.inf
        self._missing_marker: tuple[int, ...] = ()

    def restore_transfer(self, transfer: TransferRecord, now: float) -> None:
        """The log may be old, so its snapshot is only retained until the learner reports."""
        self.open_transfer(transfer, now)
        self._is_from_log = True

    def record_report(self, now: float) -> None:
        self.report_count = 1 + self.report_count * (now - self._reported_at < RECONNECT_SECONDS)
        self._reported_at = now
        if self._is_from_log:
            self.snapshot = self.transfer.snapshot if self.transfer else None
            self._is_from_log = False

    def retain_snapshot(self, snapshot: Snapshot | None) -> None:
        self.snapshot = snapshot

    def renew_lease(self, now: float) -> None:
        self.progressed_at = now

    def open_transfer(self, transfer: TransferRecord, now: float) -> None:
        self.transfer, self.snapshot, self.progressed_at = transfer, transfer.snapshot, now

    def exchange_sources(self, report: Report | None, sources: Directory) -> Directory | None:
        """Record that the session of `report` gets `sources`, and return those that it has."""
        (last_report, known), self._announced_sources = self._announced_sources, (report, sources)
        return known if report is last_report is not None else None

    def record_announcement(self, directory_version: int, min_final_step: int, now: float) -> None:
        self.min_final_step = min_final_step
        self.directory_version, self.announced_at = directory_version, now

    def take_transfer(self) -> TransferRecord | None:
        transfer, self.transfer = self.transfer, None
        return transfer

    def delay_retry(self, retry_at: float) -> None:
        self.retry_at = retry_at

    def fail_snapshot(self, retry_at: float) -> None:
        self.failed_snapshot, self.snapshot, self.retry_at = self.snapshot, None, retry_at

    def record_progress(self, progress: HealProgress, now: float, *, is_at_head: bool) -> None:
        is_copied = progress.verified_bytes >= progress.total_bytes
        marker = (int(is_copied), progress.step, progress.verified_bytes)
        if marker != self.progress_marker:
            self.marker_changed_at = now
            if self._behind_since is not None and marker[:2] > self.progress_marker[:2]:
                step_count = progress.step - self.progress_marker[1]
                self._replay_intervals.append((now - self._behind_since, step_count))
        if marker != self.progress_marker or is_at_head:
            self.progress_marker, self.progressed_at = marker, now
            self._behind_since = now if is_copied and progress.step >= 0 else None
        self.rate_samples.append((now, progress.verified_bytes))
        if progress.missing:
            self._missing, self._missing_until = progress.missing, now + MISSING_REPORT_SECONDS
            self._missing_marker = marker
        elif progress.total_bytes and marker > self._missing_marker:
            self._missing = ""
        byte_counts = (progress.verified_bytes, progress.received_bytes, progress.update_bytes)
        counters = (progress.step, *byte_counts)
        if counters != self._progress_counters or is_at_head:
            self._progress_counters, self.idle_since = counters, None
        elif self.idle_since is None and (progress.missing or not is_copied):
            self.idle_since = now

    def get_longest_replay_interval(self) -> float:
        return max((seconds for seconds, _ in self._replay_intervals), default=0.0)

    def get_mean_update_seconds(self) -> float:
        step_count = sum(count for _, count in self._replay_intervals)
        return sum(seconds for seconds, _ in self._replay_intervals) / max(1, step_count)

    def get_missing_data(self, now: float) -> str:
        """Describe what the learner recently found on no source, unless it has advanced since."""
        return self._missing if now < self._missing_until else ""

    def record_lag(self, lag_steps: int, now: float) -> None:
        if not 0 <= lag_steps - self._smallest_lag <= STEADY_LAG_STEPS:
            self._smallest_lag, self.steady_since = lag_steps, now

    def sample_lag(self, lag_steps: int, now: float) -> None:
        sampled_at, sampled_lag = self._lag_sample = self._lag_sample or (now, lag_steps)
        if now - sampled_at > LAG_SAMPLE_SECONDS:
            self.is_throttling |= lag_steps >= sampled_lag
            self._lag_sample = (now, lag_steps)

    def reset_lag_samples(self) -> None:
        self._lag_sample, self.is_throttling = None, False

    def miss_hold(self, reserve_at: float) -> None:
        self.missed_hold_count += 1
        self.reserve_at = reserve_at
