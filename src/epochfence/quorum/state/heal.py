"""One group's heal, which may span several transfers."""

import math
from collections import deque

from epochfence.protocol.records import HealProgress, Snapshot, TransferRecord

STEADY_LAG_STEPS = 2
LAG_SAMPLE_SECONDS = 10.0
RATE_SAMPLE_COUNT = 32
REPLAY_INTERVAL_COUNT = 16
"""More than the updates that a learner fetches at once, which may all arrive together."""
MISSING_REPORT_SECONDS = 5.0
"""A new transfer needs some time to find that the same data is still missing."""


class HealState:
    def __init__(self) -> None:
        self.snapshot: Snapshot | None = None
        self.transfer: TransferRecord | None = None
        self.failed_snapshot: Snapshot | None = None
        self.directory_version = 0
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
        self.unthrottled_step_seconds = 0.0
        """The job's step time until the first throttling, whose holds lengthen it."""
        self._has_throttled = False
        self._lag_sample: tuple[float, int] | None = None
        self._is_from_log = False
        self._missing, self._missing_until = "", -math.inf
        self._missing_marker: tuple[int, ...] = ()

    def restore_transfer(self, transfer: TransferRecord, now: float) -> None:
        """The log may be old, so its snapshot is only retained until the learner reports."""
        self.open_transfer(transfer, now)
        self._is_from_log = True

    def record_report(self) -> None:
        if self._is_from_log:
            self.snapshot = self.transfer.snapshot if self.transfer else None
            self._is_from_log = False

    def retain_snapshot(self, snapshot: Snapshot | None) -> None:
        self.snapshot = snapshot

    def renew_lease(self, now: float) -> None:
        self.progressed_at = now

    def open_transfer(self, transfer: TransferRecord, now: float) -> None:
        self.transfer, self.snapshot, self.progressed_at = transfer, transfer.snapshot, now

    def record_announcement(self, directory_version: int, now: float) -> None:
        self.directory_version, self.announced_at = directory_version, now

    def take_transfer(self) -> TransferRecord | None:
        transfer, self.transfer = self.transfer, None
        return transfer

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

    def record_step_time(self, seconds: float) -> None:
        self._has_throttled |= self.is_throttling
        if not self._has_throttled:
            self.unthrottled_step_seconds = seconds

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
