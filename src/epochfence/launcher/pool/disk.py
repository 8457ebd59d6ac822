"""A pool machine's record, and the members' directories beside it. All methods block."""

import re
import secrets
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from epochfence.errors import ConfigurationError, StorageError
from epochfence.pool.agent import merge_leader_epoch
from epochfence.protocol.member_settings import get_rank_directory
from epochfence.protocol.pool import MachineRecord, PoolShape
from epochfence.protocol.records import Address, HardState, Record
from epochfence.storage import DiskStore, RecordFile
from epochfence.system.directories import create_directory
from epochfence.system.directory_lock import DirectoryLock, DirectoryLockedError

FORMAT_VERSION = 1
DIRECTORY_NAME = "machine"

Member = tuple[int, int]
"""This is a group and a rank."""


class StoredMachine(Record, frozen=True):
    version: int
    shape: PoolShape
    record: MachineRecord
    services: tuple[Address, ...] = ()
    """After a reboot, these standbys may be all that is left of the job's services."""
    standby_port: int = 0
    hosts: tuple[str, ...] = ()
    """These hosts have been in the pool while this machine ran a standby."""


def _read_job_id(rank_directory: Path) -> str | None:
    with suppress(OSError, StorageError):  # The member reports that.
        return RecordFile(rank_directory / "job", str, is_read_only=True).load()
    return None


class MachineDisk:
    """Holds an exclusive lock until it is closed. Raises StorageError or ConfigurationError."""

    def __init__(self, root: Path, shape: PoolShape) -> None:
        self._root, self._shape, directory = root, shape, root / DIRECTORY_NAME
        try:
            create_directory(directory)
            self._lock = DirectoryLock(directory)
            self._file = RecordFile(directory / "record", StoredMachine)
        except DirectoryLockedError:
            raise ConfigurationError(
                f"another launcher uses --data-dir={root}; with --pool, each needs its own"
            ) from None
        except OSError as error:
            raise StorageError(f"cannot open {directory}: {error}") from error

    def close(self) -> None:
        self._lock.release()

    def _list_members(self) -> list[Member]:
        names = (f"{path.parent.name}/{path.name}" for path in self._root.glob("group-*/rank-*"))
        matches = (re.fullmatch(r"group-([0-9]{1,5})/rank-([0-9]{1,5})", name) for name in names)
        return sorted((int(match[1]), int(match[2])) for match in matches if match)

    def _create_record(self, machine_id: str) -> MachineRecord:
        """A machine that had a fixed index, or another shape, starts at its stored position."""
        for member in self._list_members():
            if job_id := _read_job_id(get_rank_directory(self._root, *member)):
                position = self._shape.find_position(*member)
                return MachineRecord(machine_id, job_id, position, {position: (0, 1)})
        return MachineRecord(machine_id)

    def load_machine(self) -> StoredMachine:
        stored = self._file.load()
        if stored and stored.version > FORMAT_VERSION:
            raise StorageError(
                f"{self._root / DIRECTORY_NAME} has format {stored.version}, "
                f"expected {FORMAT_VERSION}"
            )
        if stored is None or stored.shape != self._shape:
            record = self._create_record(secrets.token_hex(6))
            record = replace(record, cordon=stored.record.cordon) if stored else record
            stored = StoredMachine(FORMAT_VERSION, self._shape, record)
        record = stored.record
        for group in (group for group, rank in self._list_members() if rank == 0):
            path = get_rank_directory(self._root, group, 0) / "membership"
            with suppress(OSError, StorageError):  # The member reports that.
                if membership := RecordFile(path, HardState, is_read_only=True).load():
                    position = self._shape.find_position(group, 0)
                    record = merge_leader_epoch(record, position, membership)
        return replace(stored, record=record)

    def write_machine(self, stored: StoredMachine) -> None:
        """Raises OSError."""
        create_directory(self._root / DIRECTORY_NAME)
        if self._file.is_deleted():
            self._file.rewrite_file()
        self._file.write(stored)

    def bind_position(self, position: int, job_id: str) -> None:
        """Store `job_id` in the new directories, whose emptiness then proves nothing."""
        for group in self._shape.get_groups(position):
            for rank in self._shape.get_ranks(position):
                if not (path := get_rank_directory(self._root, group, rank)).exists():
                    with closing(DiskStore(path)) as store:
                        store.bind_job(job_id)

    def list_left_members(self, position: int | None) -> list[Member]:
        """Return the members outside `position` of which this machine still has stripes."""
        return [
            member
            for member in self._list_members()
            if self._shape.find_position(*member) != position
            and any(get_rank_directory(self._root, *member).glob("*/*.stripe"))
        ]

    def delete_obsolete_stripes(
        self, member: Member, job_id: str | None, steps: tuple[int, ...], log_floor: int
    ) -> None:
        """The records stay, since the directory of a rank 0 may still hold its group's vote."""
        with closing(DiskStore(get_rank_directory(self._root, *member))) as store:
            if store.job_id == job_id:
                store.retain_objects(steps, log_floor).result()
