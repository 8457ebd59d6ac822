"""The environment of a member, and the port of its group's torch.distributed store."""

import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import islice
from pathlib import Path

from epochfence.errors import ConfigurationError, StorageError
from epochfence.launcher.placement import Assignment
from epochfence.launcher.runs import MAX_READ_RECORDS
from epochfence.launcher.settings import LauncherSettings
from epochfence.protocol.member_settings import (
    DEFAULT_AGGREGATOR_FAN_OUT,
    MIN_SERVICE_AGGREGATOR_COUNT,
)
from epochfence.protocol.records import Address, HardState

LOOPBACK_HOST = "127.0.0.1"
_OUTER_RENDEZVOUS_PREFIXES = (
    "TORCHELASTIC_", "MASTER_ADDR", "MASTER_PORT", "GROUP_RANK", "GROUP_WORLD_SIZE", "ROLE_RANK",
    "ROLE_WORLD_SIZE",
)  # fmt: skip


@contextmanager
def reserve_port(ports: range | None) -> Iterator[socket.socket]:
    """Yield a bound socket that does not listen. It keeps its port free for the group's store.

    Members take their ports from the start of `ports`, so this starts at the end. A port that an
    earlier start left in TIME_WAIT is the last resort.
    """
    for is_reused in (False, True):
        for port in reversed(ports or range(1)):
            with ExitStack() as stack:
                reservation = stack.enter_context(socket.socket())
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_reused)
                # With SO_REUSEADDR, two reservations can bind one port, but not one abstract name.
                lock = stack.enter_context(socket.socket(socket.AF_UNIX))
                try:
                    reservation.bind(("", port))
                    lock.bind(f"\0epochfence-port-{reservation.getsockname()[1]}")
                except OSError:
                    continue
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
                yield reservation
                return
    raise ConfigurationError("no port of --port-range is free for MASTER_PORT")


def needs_leader_port(settings: LauncherSettings, group_count: int) -> bool:
    """Return whether the ranks would delay the service if each asked it for its leader."""
    text = settings.environment.get("EPOCHFENCE_AGGREGATOR_FAN_OUT", "")
    fan_out = int(text) if text.isdecimal() else DEFAULT_AGGREGATOR_FAN_OUT
    return group_count * (settings.group_size - 1) > MIN_SERVICE_AGGREGATOR_COUNT * fan_out


def find_stored_job_id(data_directory: Path | None) -> str | None:
    """Return the job of the members' directories, if they agree on one."""
    job_ids = set()
    for path in data_directory.glob("group-*/rank-*/job") if data_directory else ():
        from epochfence.storage.record_file import RecordFile  # It imports numpy.

        with suppress(OSError, StorageError):  # The member reports that.
            job_ids.add(RecordFile(path, str, is_read_only=True).load())
    return job_ids.pop() if len(job_ids) == 1 else None


def find_stored_group_count(
    data_directory: Path, launcher_count: int | None, group_size: int
) -> int | None:
    """Return the group count of the last stored epoch, or that of the stored ranks' placement."""
    epochs = []
    for path in islice(data_directory.glob("group-*/rank-0"), MAX_READ_RECORDS):
        from epochfence.storage.record_file import RecordFile  # It imports numpy.

        with suppress(OSError, StorageError):  # The member reports that.
            record = RecordFile(path / "membership", HardState, is_read_only=True).load()
            epochs += [record.epoch] if record and record.epoch else []
    if epochs:
        return max(epochs, key=lambda epoch: epoch.order).job.group_count
    rank_count = len(list(data_directory.glob("group-*/rank-*/job")))
    group_count, remainder = divmod(rank_count * (launcher_count or 0), group_size)
    return group_count if group_count and not remainder else None


def create_job_environment(settings: LauncherSettings, local_member_count: int) -> dict[str, str]:
    """Return the variables that all members of this launcher share."""
    # Launchers that share a machine do not know how many of its cores are theirs.
    is_alone = settings.position.source != "torchrun"
    core_count = len(os.sched_getaffinity(0)) if is_alone else 1
    return {
        "OMP_NUM_THREADS": str(max(1, core_count // local_member_count)),
        "PYTHONUNBUFFERED": "1",
        **{
            name: value
            for name, value in settings.environment.items()
            if not name.startswith(_OUTER_RENDEZVOUS_PREFIXES)
        },
        "EPOCHFENCE_GROUP_SIZE": str(settings.group_size),
        "WORLD_SIZE": str(settings.group_size),
    }


def create_rank_environment(
    settings: LauncherSettings,
    assignment: Assignment,
    rank: int,
    master: Address | None,
    restart_count: int,
    launcher_id: str,
) -> dict[str, str]:
    local_rank = rank - assignment.ranks.start
    local_index = assignment.first_local_index + local_rank
    variables: dict[str, object] = {
        "EPOCHFENCE_GROUP": assignment.group,
        "EPOCHFENCE_RANK": rank,
        "EPOCHFENCE_LOCAL_INDEX": local_index,
        "EPOCHFENCE_RESTART_COUNT": restart_count,
        "EPOCHFENCE_LAUNCHER_ID": launcher_id,
        "RANK": rank,
        # Under Slurm and torchrun, scripts expect an index that is unique on the machine.
        "LOCAL_RANK": local_rank if settings.position.local_index is None else local_index,
        "LOCAL_WORLD_SIZE": len(assignment.ranks),
    }
    if settings.quorum and (settings.group_count or settings.groups):
        highest_group = settings.group_count - 1 if settings.group_count else max(settings.groups)
        variables["EPOCHFENCE_HIGHEST_GROUP"] = highest_group
    if master is not None:
        variables |= {"MASTER_ADDR": master.host, "MASTER_PORT": master.port}
        if master.host == LOOPBACK_HOST and "GLOO_SOCKET_IFNAME" not in settings.environment:
            variables["GLOO_SOCKET_IFNAME"] = "lo"  # Gloo would resolve the host name.
    return {name: str(value) for name, value in variables.items()}
