"""Settings of the launcher."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING

from epochfence.launcher.placement import LauncherPosition

if TYPE_CHECKING:
    from epochfence.protocol.records import Address


class RestartScope(StrEnum):
    GROUP = "group"
    RANK = "rank"


class PrefixMode(StrEnum):
    NONE = "none"
    STDERR = "stderr"
    ALL = "all"


@dataclass(frozen=True)
class ServiceSettings:
    """The quorum service that this launcher supervises."""

    listen: Address
    http: Address | None
    arguments: tuple[str, ...]
    """The other arguments of `epochfence serve`."""


@dataclass(frozen=True)
class PoolSettings:
    members_per_machine: int
    standby: ServiceSettings
    """The launcher starts this one if the pool asks for it."""
    standby_count: int
    health_check: str | None = None
    health_check_interval: float = 60.0


@dataclass(frozen=True)
class LauncherSettings:
    command: tuple[str, ...]
    environment: Mapping[str, str] = field(repr=False)
    """Of all child processes."""
    quorum: tuple[Address, ...]
    """Empty if the members use only the supervised service."""
    service: ServiceSettings | None
    token: str = field(repr=False)
    group_count: int | None
    """None asks the service."""
    group_size: int
    position: LauncherPosition
    groups: tuple[int, ...]
    """If not empty, the groups to run in place of those at `position`."""
    data_directory: Path | None
    advertise_host: str | None
    ports: range | None
    prefix_mode: PrefixMode
    log_format: str
    export_directory: Path | None
    restart_scope: RestartScope = RestartScope.GROUP
    run_id: str = ""
    connect_timeout: float | None = None
    standby: ServiceSettings | None = None
    """Its host is empty for this machine's address, and its port is 0 for a free one."""
    max_restarts: int | None = None
    allows_no_replica: bool = False
    """The programs of several groups may succeed without opening a Replica."""
    silence_timeout: float = 30.0
    drain_timeout: float = 10.0
    export_interval: float = 600.0
    export_keep: int = 3
    export_interval_steps: int | None = None
    """Replaces `export_interval`."""
    is_export_weights_only: bool = False
    """Not of the final export, which may be the only copy of the optimizer's state."""
    failure_domain: str = ""
    pool: PoolSettings | None = None
