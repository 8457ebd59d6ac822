"""In-process members with real sockets and disks, and a job that steps them."""

import asyncio
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from epochfence.healing import ChunkServer, Healer
from epochfence.protocol.rank_messages import Heal, RankPosition
from epochfence.protocol.records import Address, Snapshot, StepValue, Stripe
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink
from epochfence.state.shard import Shard
from epochfence.state.update import Update
from epochfence.storage import DiskStore
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import create_listener

JOB_ID = "job"
TOKEN = "test-token"
GRADIENT_SIZE = 16384


def wait_until(predicate: Callable[[], object], timeout: float = 60.0) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, f"condition is still false after {timeout} s"
        time.sleep(0.002)


def create_state(seed: int, row_count: int) -> dict[str, np.ndarray]:
    generator = np.random.default_rng(seed)
    return {
        "weights": generator.random((row_count, GRADIENT_SIZE), np.float32),
        "count": np.zeros((), np.int64),
    }


def apply_gradients(state, gradients, step_index) -> None:
    state["weights"] += gradients["bias"][:GRADIENT_SIZE]
    state["count"] += step_index


class Member:
    def __init__(
        self, directory: Path, state, rate_limit=None, host="127.0.0.1", saved_copy_path=None
    ) -> None:
        self.state = state
        self.shard = Shard(state, (), saved_copy_path)
        self.store = DiskStore(directory)
        self.store.bind_job(JOB_ID)
        self.server = ChunkServer(self.shard, self.store)
        self.trainer = ThreadPoolExecutor(1)
        self.replies, self.failures, self.applied_steps = [], [], []
        self.apply_gradients = apply_gradients
        self.on_reply = lambda: None
        self.healer = Healer(
            self.shard,
            self.store,
            self.server,
            rank=0,
            token=TOKEN,
            rate_limit=rate_limit,
            environment={"numpy": "2.0", "python": "3.11"},
            apply_update=self.apply_update,
            run_on_trainer=self.trainer.submit,
            reply=self._record_reply,
            fail=self.failures.append,
        )
        self.wrap_connection = lambda connection: connection
        self._listener = create_listener(host, [0], TOKEN)
        self.address = Address(host, self._listener.getsockname()[1])
        self._loop = asyncio.new_event_loop()
        self._task = self._loop.create_task(accept_clients(self._listener, TOKEN, self._accept))
        self._thread = threading.Thread(
            target=self._loop.run_until_complete, args=(asyncio.wait([self._task]),), daemon=True
        )
        self._thread.start()

    async def _accept(self, connection: socket.socket, channel: int) -> None:
        self.server.accept(self.wrap_connection(connection))

    def _record_reply(self, message) -> None:
        self.replies.append(message)
        self.on_reply()

    def apply_update(self, update: Update) -> None:
        self.applied_steps.append(update.link.step)
        self.apply_gradients(self.state, update.gradients, update.link.step)
        self.shard.check_bindings()

    def has_reported(self, value: StepValue) -> bool:
        assert not self.failures, self.failures
        positions = [(r.step, r.checksum) for r in self.replies if isinstance(r, RankPosition)]
        return (value.step, value.checksums[0]) in positions

    def wait_for_step(self, value: StepValue) -> None:
        wait_until(lambda: self.has_reported(value))
        assert self.shard.compute_manifest().checksum == value.checksums[0]
        assert self.shard.position == (value.step, value.checksums[0])

    def close(self) -> None:
        if self._loop.is_closed():
            return
        self._loop.call_soon_threadsafe(self._task.cancel)
        self._thread.join()
        self._loop.close()
        self._listener.close()
        self.healer.close()
        self.trainer.shutdown()
        self.server.close()
        self.store.close()


class Job:
    """Steps `holders` in lockstep, as the executor does."""

    def __init__(self, directory: Path, holder_count: int, row_count: int = 64) -> None:
        self.directory = directory
        self.row_count = row_count
        self.gradient_size = GRADIENT_SIZE
        self.members: list[Member] = []
        self.holders = [self.add_member(group, seed=0) for group in range(holder_count)]
        for holder in self.holders:
            holder.shard.save_step(holder.shard.compute_manifest(), 0)
        self.value = StepValue(0, (self.holders[0].shard.position[1],), ("",))
        self.snapshot = Snapshot(0, self.value.checksums)

    def add_member(self, group: int, seed: int = 1, **options) -> Member:
        state = create_state(seed, self.row_count)
        self.members.append(Member(self.directory / f"group-{group}" / "rank-0", state, **options))
        return self.members[-1]

    def create_update(self, seed: int) -> Update:
        """Return an unsealed update. That of a step has the step's index as its `seed`."""
        gradient = np.random.default_rng(seed).random(self.gradient_size, np.float32)
        update = GradientBuffer({"bias": gradient}).create_update()
        update.segments[0][:] = gradient
        return update

    def run_steps(self, step_count: int, others: tuple[Member, ...] = ()) -> StepValue:
        """`others` apply the steps but store no stripe."""
        for step in range(self.value.step + 1, self.value.step + step_count + 1):
            update = self.create_update(step)
            link = UpdateLink(step, self.value.checksums[0], self.value.update_checksums[0], 1)
            update_checksum = update.seal_chunks(link).checksum
            for index, holder in enumerate(self.holders):
                holder.server.add_update(update)
                holder.store.write_update(update, Stripe(index, len(self.holders)))
            for member in (*self.holders, *others):
                apply_gradients(member.state, update.gradients, step)
                member.shard.save_step(member.shard.compute_manifest(), step)
            self.value = StepValue(step, (self.holders[0].shard.position[1],), (update_checksum,))
        return self.value

    def write_checkpoint(self) -> Snapshot:
        for index, holder in enumerate(self.holders):
            pin = holder.shard.pin_stripe(self.value.checksums[0], Stripe(index, len(self.holders)))
            holder.store.write_checkpoint(pin, self.value.step)
        self.snapshot = Snapshot(self.value.step, self.value.checksums)
        return self.snapshot

    def create_command(self, transfer_id="t1", epoch=1, sources=None, checkpoint=None) -> Heal:
        addresses = dict(enumerate(member.address for member in sources or self.holders))
        environment = {"numpy": "2.1", "python": "3.11"}
        return Heal(
            transfer_id,
            JOB_ID,
            epoch,
            addresses,
            self.snapshot,
            self.value,
            checkpoint,
            environment,
        )

    def close(self) -> None:
        for member in self.members:
            member.close()
