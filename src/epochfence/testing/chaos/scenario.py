"""Scenario files: their schema and validation. docs/chaos.md describes every key."""

import math
from pathlib import Path
from typing import Annotated

import msgspec

from epochfence.errors import ConfigurationError
from epochfence.quorum.settings import QuorumSettings, get_majority
from epochfence.testing.chaos import fault_schema as schema
from epochfence.testing.chaos.fault_schema import Count, Index, Rate, Seconds, Table
from epochfence.testing.workload import WorkloadSettings

MAX_SCENARIO_BYTES = 1 << 20
MAX_PROCESS_COUNT = 1024


class ClusterSettings(Table, frozen=True, kw_only=True):
    groups: Count
    min_replicas: Count | None = None
    standbys: Annotated[int, msgspec.Meta(ge=0, le=7)] = 0
    is_encrypted: bool = True
    copy_seconds: Rate | None = None
    final_step: Count | None = None
    lightweight_processes: Count | None = None


class ServiceOptions(Table, frozen=True, kw_only=True, omit_defaults=True):
    batches_per_step: str | None = None
    reproducible: bool | None = None
    audit_interval: int | None = None
    heartbeat_timeout: float | None = None
    progress_timeout: float | None = None
    link_timeout: float | None = None
    reconfiguration_hold: float | None = None
    batch_lookahead: int | None = None
    checkpoint_interval: int | None = None
    retained_checkpoints: int | None = None
    retention_interval: float | None = None


class Bounds(Table, frozen=True, kw_only=True):
    min: float = 0.0
    max: float = math.inf

    def __post_init__(self) -> None:
        if not self.min <= self.max:
            raise ValueError(f"min={self.min} is not at most max={self.max}")


class Expectations(Table, frozen=True, kw_only=True):
    """Each numeric key limits the figure with its name: to a value, or to Bounds."""

    epochs: Index | Bounds | None = None
    removals: Index | Bounds | None = None
    heals_finished: Index | Bounds | None = None
    transfers_aborted: Index | Bounds | None = None
    aborted_attempts: Index | Bounds | None = None
    checksum_mismatches: Index | Bounds | None = None
    rejected_gradients: Index | Bounds | None = None
    stale_messages: Index | Bounds | None = None
    stale_collective_frames: Index | Bounds | None = None
    stale_chunk_requests: Index | Bounds | None = None
    corrupt_chunks: Index | Bounds | None = None
    copied_bytes: Index | Bounds | None = None
    refetched_fraction: Index | Bounds | None = None
    reverted_files: Index | Bounds | None = None
    copy_seconds: Bounds | None = None
    max_stall_seconds: Seconds | None = None
    max_heal_seconds: Seconds | None = None
    max_resume_seconds: Seconds | None = None
    removed_groups: tuple[Index, ...] | None = None
    causes: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        for pattern in self.causes:
            schema.check_pattern("causes", pattern)


class Scenario(Table, frozen=True, kw_only=True):
    description: str = ""
    seed: int = 0
    timeout: Annotated[float, msgspec.Meta(gt=0, le=1e6)] = 240.0
    run_seconds: Seconds = 0.0
    cluster: ClusterSettings
    service: ServiceOptions = ServiceOptions()
    workload: WorkloadSettings = WorkloadSettings()
    faults: tuple[schema.AnyFault, ...] = ()
    expect: Expectations = Expectations()

    def __post_init__(self) -> None:
        cluster = self.cluster
        QuorumSettings(cluster.groups, self.min_replicas, **msgspec.to_builtins(self.service))
        process_count = (
            cluster.lightweight_processes or self.max_group_count * self.workload.group_size
        )
        if process_count > MAX_PROCESS_COUNT:
            raise ValueError(
                f"the cluster needs {process_count} processes, above the limit "
                f"{MAX_PROCESS_COUNT}; set cluster.lightweight_processes to a lower number"
            )
        if (cluster.lightweight_processes or 0) > cluster.groups:
            raise ValueError(f"cluster.lightweight_processes exceeds groups={cluster.groups}")
        self._check_groups("expect.removed_groups", self.expect.removed_groups)
        for index, fault in enumerate(self.faults):
            self._check_fault(f"faults[{index}]", fault, self.faults[:index])

    @property
    def min_replicas(self) -> int:
        return self.cluster.min_replicas or get_majority(self.cluster.groups)

    @property
    def max_group_count(self) -> int:
        counts = (fault.groups for fault in self.faults if isinstance(fault, schema.Resize))
        return max([self.cluster.groups, *counts])

    @property
    def ends_stalled(self) -> bool:
        """The last fault is never repaired, and stalls the job."""
        last = self.faults[-1] if self.faults else None
        return bool(last and last.stall_kind and last.is_final)

    def has_fault(self, *kinds: type[schema.Fault]) -> bool:
        return any(isinstance(fault, kinds) for fault in self.faults)

    def _check_groups(self, key: str, target: schema.Target | None) -> None:
        groups, last = schema.list_groups(target), self.max_group_count - 1
        if isinstance(target, schema.GroupRange):
            if not groups:
                raise ValueError(f"{key} has first={target.first} above last={target.last}")
            groups = (target.last,)
        if max(groups, default=0) > last:
            raise ValueError(f"{key} names group {max(groups)}, outside 0..{last}")

    def _check_fault(
        self, key: str, fault: schema.AnyFault, earlier: tuple[schema.AnyFault, ...]
    ) -> None:
        self._check_groups(f"{key}.target", fault.target)
        if isinstance(fault, schema.NetworkFault):
            self._check_groups(f"{key}.peers", fault.peers)
        if isinstance(fault, schema.Resize):
            if fault.min_replicas > fault.groups:
                raise ValueError(
                    f"{key}.min_replicas={fault.min_replicas} exceeds groups={fault.groups}"
                )
            if self.cluster.lightweight_processes:
                raise ValueError(f"{key}.kind=resize excludes cluster.lightweight_processes")
        uses_old_disk = False
        if isinstance(fault, schema.Kill):
            self._check_groups(f"{key}.disk_groups", fault.disk_groups)
            uses_old_disk = "old" in (fault.disk, fault.service_disk)
            if fault.target not in ("service", "everything"):
                if fault.moves_service or fault.service_disk != "kept":
                    name = "moves_service" if fault.moves_service else "service_disk"
                    raise ValueError(f'{key}.{name} needs target="service" or "everything"')
            elif fault.target == "service" and fault.disk != "kept":
                raise ValueError(f"{key}.disk is for members; use service_disk")
        is_for_members = isinstance(
            fault, schema.TrainerFault | schema.LimitChunkRate | schema.Drain | schema.Duplicate
        )
        is_process_fault = type(fault) in (schema.Kill, schema.Pause, schema.Start)
        errors = {
            f"rank={fault.rank} is outside 0..{self.workload.group_size - 1}": (
                (fault.rank or 0) >= self.workload.group_size
            ),
            f"count={fault.count} exceeds groups={self.max_group_count}": (
                fault.count > self.max_group_count
            ),
            'target="previous" needs an earlier fault': fault.target == "previous" and not earlier,
            f"target={fault.target!r} includes the service, but {fault.kind} is for members": (
                is_for_members and fault.target in ("service", "everything")
            ),
            'disk="old" needs an earlier copy_disk fault': uses_old_disk
            and not any(isinstance(other, schema.CopyDisk) for other in earlier),
            "is_final needs stall_kind and must be on the last fault": fault.is_final
            and not (fault.stall_kind and len(earlier) == len(self.faults) - 1),
            "kind is not kill, pause or start of listed groups by time or step, which "
            "cluster.lightweight_processes requires of faults on members": (
                self.cluster.lightweight_processes is not None
                and (
                    fault.waits_for_copy
                    or fault.target == "random"
                    or fault.phase is not None
                    or fault.rank is not None
                    or isinstance(fault, schema.NetworkFault)
                    or not (is_process_fault or fault.target == "service")
                )
            ),
        }
        if message := next((text for text, is_violated in errors.items() if is_violated), None):
            raise ValueError(f"{key}.{message}")


def load_scenario(path: Path) -> Scenario:
    """Raises ConfigurationError, which names the key or the line at fault."""
    try:
        if path.stat().st_size > MAX_SCENARIO_BYTES:
            raise ValueError(f"the file is larger than {MAX_SCENARIO_BYTES} bytes")
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=Scenario)
    except (OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"invalid scenario {path}: {error}") from error
