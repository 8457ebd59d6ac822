"""Settings of the quorum service. No timeout has to be ordered against another."""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

from epochfence.errors import ConfigurationError
from epochfence.protocol.batch_counts import (
    MAX_REPRODUCIBLE_BATCH_COUNT,
    get_max_batch_count,
    parse_batch_counts,
)
from epochfence.protocol.limits import MAX_JOB_GROUP_COUNT
from epochfence.protocol.records import (
    LAST_CHECKPOINT_TIMEOUT_SECONDS,
    BatchCounts,
    JobRecord,
    SettingValue,
)
from epochfence.protocol.uploads import normalize_store_url

MAX_RETAINED_CHECKPOINTS = 64
NO_CHECKPOINT_URL = "none"
INHERITED_SETTINGS = (
    "retained_checkpoints",
    "retention_interval",
    "batches_per_step",
    "reproducible",
    "audit_interval",
)
"""A service without these options has the stored job's, since a default could delete checkpoints
or change the experiment."""
RECORDED_SETTINGS = (
    *INHERITED_SETTINGS,
    "heartbeat_timeout",
    "progress_timeout",
    "link_timeout",
    "reconfiguration_hold",
    "close_timeout",
    "batch_lookahead",
    "checkpoint_interval",
)
STANDBY_SETTINGS = (*RECORDED_SETTINGS, "min_replicas", "run_id")


def get_majority(group_count: int) -> int:
    return group_count // 2 + 1


def read_recorded_values(job: JobRecord) -> dict[str, SettingValue]:
    """Version 0.5.0 has recorded a fixed global batch as `contributors`."""
    values = {"reproducible": False, "audit_interval": 0, **job.settings} if job.settings else {}
    if "contributors" in values:
        values["batches_per_step"] = str(values.pop("contributors") or 0)
    return values


@dataclass(frozen=True)
class QuorumSettings:
    group_count: int
    min_replicas: int
    batches_per_step: str = "0"
    """The fixed global batch as `COUNT,STEP:COUNT,...`. With 0, each group has one batch."""
    reproducible: bool = False
    """The saved steps do not depend on faults or on the groups. It is off since a gradient then
    takes 8 bytes per value; turn it on to compare runs (journal/reproducible-sums.md)."""
    audit_interval: int = 0
    """The steps between audits, which find a machine that computes wrong gradients. It is off since
    it needs deterministic steps; turn it on for long jobs on many machines (journal/audit.md)."""
    heartbeat_timeout: float = 1.0
    """Seconds of silence after which a group that blocks a step is removed."""
    progress_timeout: float = 30.0
    """Seconds for which most other groups wait for a group that heartbeats."""
    link_timeout: float = 2.0
    """Seconds for which two groups in an all-reduce may report each other as unreachable."""
    reconfiguration_hold: float = 1.0
    """Seconds for which a voluntary epoch change waits for open transfers."""
    close_timeout: float = 60.0
    """A closing group waits this many seconds for learners, exports and restarting groups."""
    batch_lookahead: int = 4
    """Unsaved steps for which a continuing group keeps its batches across an epoch change."""
    checkpoint_interval: int = 256
    """The most steps between checkpoints."""
    retained_checkpoints: int = 4
    """The checkpoints that are kept for rollbacks."""
    retention_interval: float = 1800.0
    """The seconds between two retained checkpoints of a job that is several times as old."""
    checkpoint_url: str | None = None
    """NO_CHECKPOINT_URL ends the uploads. None, here and in the next two, keeps the job's value."""
    upload_interval: float | None = None
    retained_uploads: int | None = None
    no_witness: bool = False
    allow_upload_rollback: bool = False
    """A job that has lost all disks without an orderly stop continues from its newest upload."""
    run_id: str = ""
    """If set, the run id that a member or launcher without a job must have."""
    inherited_settings: tuple[str, ...] = ()
    """The names of the fields that yield to a stored job's record."""
    command_group_count: int | None = None
    """The --groups of the service that may create a job, if `group_count` is inherited."""

    def __post_init__(self) -> None:
        batch_count = get_max_batch_count(self.batch_counts, 1)
        if self.reproducible and not 0 < batch_count <= MAX_REPRODUCIBLE_BATCH_COUNT:
            raise ConfigurationError(
                f"--reproducible needs --batches-per-step in 1..{MAX_REPRODUCIBLE_BATCH_COUNT}, "
                f"but it is {self.batches_per_step}; pass that option, or --no-reproducible"
            )
        upload_count = 1 if self.retained_uploads is None else self.retained_uploads
        if self.audit_interval and not batch_count:
            raise ConfigurationError("--audit-interval needs --batches-per-step; pass it too")
        integer_ranges = {
            "audit_interval": (self.audit_interval, 0, 1 << 40),
            "groups": (self.group_count, 1, MAX_JOB_GROUP_COUNT),
            "min_replicas": (self.min_replicas, 1, self.group_count),
            "batch_lookahead": (self.batch_lookahead, 2, 1024),
            "checkpoint_interval": (self.checkpoint_interval, 1, 1 << 20),
            "retained_checkpoints": (self.retained_checkpoints, 0, MAX_RETAINED_CHECKPOINTS),
            "retained_uploads": (upload_count, 1, MAX_RETAINED_CHECKPOINTS),
        }
        for name, (value, minimum, maximum) in integer_ranges.items():
            if not minimum <= value <= maximum:
                raise ConfigurationError(f"{name}={value} is outside {minimum}..{maximum}")
        for name in ("heartbeat_timeout", "progress_timeout", "link_timeout", "retention_interval"):
            if not 0 < getattr(self, name) < math.inf:
                raise ConfigurationError(f"{name}={getattr(self, name)} is not a positive number")
        if self.upload_interval is not None and not 0 < self.upload_interval < math.inf:
            raise ConfigurationError(
                f"upload_interval={self.upload_interval} is not a positive number"
            )
        if self.checkpoint_url not in (None, NO_CHECKPOINT_URL):
            object.__setattr__(
                self, "checkpoint_url", normalize_store_url(self.checkpoint_url or "")
            )
        if not 0 <= self.reconfiguration_hold < math.inf:
            raise ConfigurationError(
                f"reconfiguration_hold={self.reconfiguration_hold} is not a non-negative number"
            )
        if not 0 < self.close_timeout <= LAST_CHECKPOINT_TIMEOUT_SECONDS:
            raise ConfigurationError(
                f"close_timeout={self.close_timeout} is not a positive number up to "
                f"{LAST_CHECKPOINT_TIMEOUT_SECONDS:g}"
            )

    @cached_property
    def batch_counts(self) -> BatchCounts:
        return parse_batch_counts(self.batches_per_step)

    def get_recorded_values(self) -> dict[str, SettingValue]:
        return {name: getattr(self, name) for name in RECORDED_SETTINGS}

    def get_command_group_count(self) -> int:
        return self.command_group_count or self.group_count

    def get_copied_values(self) -> dict[str, SettingValue]:
        """Return those that a standby copies from the working service."""
        size = {"group_count": self.group_count, "min_replicas": self.min_replicas}
        size["command_group_count"] = self.get_command_group_count()
        return {**self.get_recorded_values(), **size}

    def inherit_values(self, job: JobRecord, retained_count: int) -> "QuorumSettings":
        """A job without recorded settings had a limit of at least its `retained_count`."""
        recorded: dict[str, Any] = {
            "retained_checkpoints": min(
                max(self.retained_checkpoints, retained_count), MAX_RETAINED_CHECKPOINTS
            ),
            **read_recorded_values(job),
            "min_replicas": job.min_replicas,
        }
        values = {name: recorded[name] for name in self.inherited_settings if name in recorded}
        if "batches_per_step" not in values and not self.batch_counts:
            for name in ("reproducible", "audit_interval"):  # They end with the fixed global batch.
                values.pop(name, None)
        if "min_replicas" in values:
            values["group_count"] = max(self.group_count, job.group_count)
            values["command_group_count"] = self.get_command_group_count()
        return replace(self, **values)
