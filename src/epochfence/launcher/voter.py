"""Lets rank 0's disk vote while the job stalls and the group has no processes on its machine."""

import asyncio
import itertools
import logging
import secrets
import time
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from epochfence.errors import RefusedError, StorageError
from epochfence.group.context import Persist, SendToService
from epochfence.group.session import LeaderIdentity
from epochfence.group.voter import VoterEffect, VoterMachine, has_vote
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import FromService, PackedProposal
from epochfence.transport.connection import Connection
from epochfence.transport.handshake import Channel
from epochfence.transport.packing import unpack_proposal
from epochfence.transport.sockets import connect_async

if TYPE_CHECKING:
    from epochfence.group.record_files import RecordFiles

logger = logging.getLogger(__name__)
START_DELAY_SECONDS = 2.0
"""A group that forms within this time votes through its leader."""
DIAL_INTERVAL_SECONDS = 0.5
ANSWER_TIMEOUT_SECONDS = 10.0


class _VoterShell:
    def __init__(
        self,
        machine: VoterMachine,
        files: "RecordFiles",
        watcher: StatusWatcher,
        recorded_run_id: str | None,
    ) -> None:
        self._machine, self._files, self._watcher = machine, files, watcher
        self._credentials = replace(
            watcher.credentials, find_recorded_run_id=lambda: recorded_run_id
        )
        self._session_ids = itertools.count()
        self._connections: dict[int, Connection[FromService]] = {}
        self._events: asyncio.Queue[tuple[int, FromService | None]] = asyncio.Queue()
        """These are a session and its message, or None for its end."""

    async def _run_session(self, address: Address) -> None:
        session, closed = next(self._session_ids), asyncio.Event()
        connection: Connection[FromService] = Connection(
            FromService, lambda message: self._events.put_nowait((session, message)), closed.set
        )
        self._connections[session] = connection
        try:
            await connection.attach_socket(
                await connect_async(address, Channel.SERVICE, self._credentials)
            )
            connection.send_message(self._machine.create_hello(time.monotonic()))
            while not closed.is_set():
                with suppress(TimeoutError):
                    async with asyncio.timeout(ANSWER_TIMEOUT_SECONDS):
                        await closed.wait()
                if not self._machine.is_served_by(session, time.monotonic()):
                    return
        finally:
            self._connections.pop(session).close()
            self._events.put_nowait((session, None))

    async def _dial_service(self, address: Address) -> None:
        while True:
            with suppress(OSError, RefusedError):  # The watcher reports them.
                await self._run_session(address)
            await asyncio.sleep(DIAL_INTERVAL_SECONDS)

    async def _execute_effect(self, effect: VoterEffect) -> None:
        if isinstance(effect, Persist):
            errors: asyncio.Queue[str | None] = asyncio.Queue()
            self._files.write_record(effect.memory, errors.put_nowait)
            if error := await errors.get():
                raise StorageError(error)
        elif connection := self._connections.get(effect.session):
            if isinstance(effect, SendToService):
                connection.send_message(effect.message)
            else:
                connection.close()

    async def _handle_events(self) -> None:
        while True:
            session, message = await self._events.get()
            if message is None:
                self._machine.handle_session_closed(session)
                continue
            if isinstance(message, PackedProposal):
                message = unpack_proposal(message)
            for effect in self._machine.handle_message(session, message, time.monotonic()):
                await self._execute_effect(effect)

    async def vote_during_stall(self) -> None:
        """Raises StorageError."""
        handler, dialers = (
            asyncio.create_task(self._handle_events()),
            dict[Address, asyncio.Task[None]](),
        )
        try:
            while self._watcher.is_job_stalled:
                for address in set(self._watcher.quorum) - dialers.keys():
                    dialers[address] = asyncio.create_task(self._dial_service(address))
                await asyncio.wait([handler], timeout=DIAL_INTERVAL_SECONDS)
                if handler.done():
                    handler.result()
        finally:
            pending = {handler, *dialers.values()}
            while pending:  # In Python 3.11, `wait_for` may lose a cancellation.
                for task in pending:
                    task.cancel()
                _, pending = await asyncio.wait(pending, timeout=DIAL_INTERVAL_SECONDS)


def _open_files(
    stack: ExitStack, directory: Path, digests_path: Path | None
) -> "RecordFiles | None":
    if not (directory / "membership").exists():
        return None
    from epochfence.group.record_files import RecordFiles  # They import numpy.
    from epochfence.storage import DiskStore

    store = stack.enter_context(closing(DiskStore(directory)))
    files = stack.enter_context(closing(RecordFiles(store, digests_path)))
    return files if has_vote(*files.load_records()) else None


class GroupVoter:
    def __init__(
        self,
        watcher: StatusWatcher,
        group: int,
        group_size: int,
        directory: Path,
        digests: Path | None,
    ) -> None:
        """`directory` is that of rank 0, and `digests` is the memory file of its records."""
        self._watcher, self._group, self._group_size = watcher, group, group_size
        self._open_files = partial(_open_files, directory=directory, digests_path=digests)

    async def _vote_with_files(self, files: "RecordFiles") -> None:
        identity = LeaderIdentity(
            self._group,
            self._group_size,
            secrets.randbits(62),
            Address("", 0),
            has_current_disk=files.is_current,
            has_copied_disk=files.is_copy,
            has_copied_files=files.has_copied_files,
        )
        logger.info("group %d: its disk votes while the group is incomplete", self._group)
        membership, progress = files.load_records()
        machine = VoterMachine(identity, membership, progress)
        run_id = membership.epoch.job.run_id if membership and membership.epoch else None
        await _VoterShell(machine, files, self._watcher, run_id).vote_during_stall()

    async def _vote_in_stalls(self, thread: ThreadPoolExecutor, stack: ExitStack) -> None:
        loop, last_error = asyncio.get_running_loop(), ""
        while True:
            await asyncio.sleep(START_DELAY_SECONDS)
            if not self._watcher.is_job_stalled:
                continue
            try:
                if files := await loop.run_in_executor(thread, self._open_files, stack):
                    await self._vote_with_files(files)
            except (OSError, StorageError) as error:
                if str(error) != last_error:
                    logger.warning("group %d: its disk cannot vote: %s", self._group, error)
                last_error = str(error)
            await loop.run_in_executor(thread, stack.close)

    async def vote_until_cancelled(self) -> None:
        async with self.vote_in_background():
            await asyncio.Event().wait()

    @asynccontextmanager
    async def vote_in_background(self) -> AsyncIterator[None]:
        """Once the block has ended, the directory is unlocked and all writes are complete."""
        thread, stack = ThreadPoolExecutor(1, "epochfence-voter"), ExitStack()
        task = asyncio.create_task(self._vote_in_stalls(thread, stack))
        try:
            yield
        finally:
            task.cancel()
            try:
                await asyncio.wait([task])
            finally:
                closed = thread.submit(stack.close)  # It follows an open that is still running.
                thread.shutdown(wait=False)
            await asyncio.shield(asyncio.wrap_future(closed))
            if not task.cancelled():
                task.result()
