"""Runs one member's executor, connections and watchdog beside the training thread."""

import asyncio
import threading
from collections.abc import Callable, Mapping
from contextlib import ExitStack, suppress
from functools import partial

import uvloop

from epochfence.collective import Collective
from epochfence.group.record_digests import open_process_digests
from epochfence.group.record_files import RecordFiles
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.rank_messages import RankReply
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import KeepAlive, Release
from epochfence.rank.client import MemberClient
from epochfence.rank.executor import RankExecutor
from epochfence.rank.state_worker import Callbacks
from epochfence.rank.watchdog import Watchdog
from epochfence.state.backend import State
from epochfence.storage import DiskStore
from epochfence.transport.credentials import Credentials
from epochfence.transport.interfaces import data_interface
from epochfence.transport.sockets import raise_file_limit

HEARTBEAT_TIMEOUT_SECONDS = 1.0


class MemberRuntime:
    def __init__(
        self,
        settings: MemberSettings,
        state: State,
        callbacks: Callbacks,
        environment: dict[str, str],
        previous_releases: Mapping[int, Release],
        closed_replica_count: int,
        stages: tuple[str, ...],
        has_left_stage: bool,
    ) -> None:
        raise_file_limit()
        data_interface.set_address(settings.interface_address)
        self._settings = settings
        self.heartbeat_receiver: Address | None = None
        """The last one, which for rank 0 is the active service."""
        with ExitStack() as resources:
            # Its imports overlap the allocation of the saved copy.
            self._watchdog = Watchdog(settings.token)
            resources.callback(self._watchdog.close)
            self._loop = uvloop.new_event_loop()
            resources.callback(self._loop.close)
            backend = callbacks.create_backend(
                state, callbacks.apply_update, callbacks.update_only, settings.saved_copy_path
            )
            resources.callback(backend.close)
            store = DiskStore(settings.data_directory)
            resources.callback(store.close)
            credentials = Credentials(
                settings.token, settings.run_id, lambda: store.job_id, group=settings.group
            )
            collective = Collective(settings.group, credentials)
            resources.callback(collective.close)
            self.executor = RankExecutor(
                settings,
                backend,
                store,
                collective,
                credentials,
                callbacks,
                environment,
                lambda reply: self.client.send_reply(reply),
                self._call_on_loop,
            )
            resources.callback(self.executor.close)
            memory = None
            if settings.rank == 0:
                digests_path = settings.record_digests_path or resources.enter_context(
                    open_process_digests(settings.data_directory)
                )
                memory = RecordFiles(store, digests_path)
                resources.callback(memory.close)
            self.client: MemberClient = MemberClient(
                settings,
                self.executor,
                memory,
                environment,
                self._record_heartbeat,
                previous_releases,
                closed_replica_count,
                stages,
                has_left_stage,
            )
            if self.client.history:
                resources.callback(self.client.history.close)
            resources.callback(self._watchdog.close)  # No heartbeat may follow the loop's end.
            self._watchdog.wait_until_ready()
            self._loop.set_exception_handler(self._handle_loop_error)
            self._task = self._loop.create_task(self.client.run())
            thread = threading.Thread(target=self._run_loop, name="epochfence-loop", daemon=True)
            thread.start()
            self._thread = thread
            resources.callback(thread.join)
            resources.callback(self._loop.call_soon_threadsafe, self._task.cancel)
            self.close = resources.pop_all().close

    def send_reply(self, reply: RankReply) -> None:
        """Send to the leader from any thread."""
        self._call_on_loop(partial(self.client.send_reply, reply))

    def send_heartbeat(self) -> None:
        """Return once the event loop has sent it."""
        if not self._thread.is_alive():  # As in a forked child.
            return
        sent = threading.Event()
        self._call_on_loop(lambda: self.client.send_reply(self.executor.create_heartbeat()))
        # The loop writes to its sockets at the end of an iteration.
        self._call_on_loop(partial(self._call_on_loop, sent.set))
        sent.wait(HEARTBEAT_TIMEOUT_SECONDS)

    def _call_on_loop(self, function: Callable[[], None]) -> None:
        with suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(function)

    def _record_heartbeat(self, receiver: Address | None, aggregator: Address | None) -> None:
        self.heartbeat_receiver = receiver or self.heartbeat_receiver
        message = KeepAlive(self._settings.group, self._settings.rank, self.client.process_id)
        self._watchdog.record_heartbeat(message, receiver, aggregator)

    def _handle_loop_error(self, _: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
        error = context.get("exception")
        if isinstance(error, Exception) and not isinstance(error, OSError):
            self.executor.fail(error)

    def _run_loop(self) -> None:
        try:
            with self._watchdog.exit_lock.hold_mutex():
                self._loop.run_until_complete(self._task)
        except asyncio.CancelledError:
            # Transports close in the next iteration.
            self._loop.run_until_complete(asyncio.sleep(0))
        except Exception as error:
            self.executor.fail(error)
