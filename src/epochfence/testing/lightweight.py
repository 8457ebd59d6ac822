"""Many members in one process, with the real client and sockets but no data plane.

    python -m epochfence.testing.lightweight --groups 0-63 --group-size 8 --quorum HOST:PORT

A member's other environment variables apply to all members. The groups' durable memory is held
in this process, so a restart is a restart on empty disks. SIGTERM drains the groups.
"""

import argparse
import asyncio
import gc
import json
import math
import random
import resource
import signal
import socket
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import uvloop
import xxhash

from epochfence.errors import ConfigurationError, EpochfenceError, ProtocolError
from epochfence.group.machine import HEARTBEAT_SECONDS
from epochfence.member.settings import load_settings
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol import service_messages as messages
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.records import (
    NO_STEP,
    HardState,
    HealProgress,
    ProgressRecord,
    StepValue,
)
from epochfence.rank import effects as work
from epochfence.rank.client import MemberClient
from epochfence.rank.machine import RankMachine
from epochfence.rank.runner import RankRunner
from epochfence.transport.credentials import Credentials
from epochfence.transport.sockets import raise_file_limit

SHARD_BYTES = 5 << 30
UPDATE_BYTES = 64 << 20
ENDLESS_FINAL_STEP = 1 << 62
FILES_PER_MEMBER = 5
GC_THRESHOLD = 200_000
"""A collection stops every member of the process at once, which no real deployment sees."""


@dataclass(frozen=True)
class Behavior:
    compute_seconds: float = 0.0
    heal_seconds: float = 0.0
    """The duration of a copy, counting only the time in which a transfer is open."""
    final_step: int = ENDLESS_FINAL_STEP
    block_size: int = 1
    """Each block of this many ranks above 0 has equal checksums, so one can stand in for all."""


class VolatileRecords:
    is_current = False
    is_copy = has_copied_files = False

    def load_records(self) -> tuple[HardState, ProgressRecord]:
        return HardState(), ProgressRecord()

    def write_record(
        self, memory: HardState | ProgressRecord, on_done: Callable[[str | None], None]
    ) -> None:
        asyncio.get_running_loop().call_soon(on_done, None)


class LightweightMember:
    """An Executor whose state is a step number. Construct it on the event loop."""

    def __init__(
        self,
        settings: MemberSettings,
        behavior: Behavior,
        on_saved: Callable[[int, int], None] | None = None,
        client_type: type[MemberClient] = MemberClient,
    ) -> None:
        """`on_saved` gets the step and the epoch."""
        self._rank, self._behavior, self._on_saved = settings.rank, behavior, on_saved
        self._loop = asyncio.get_running_loop()
        self._ended: asyncio.Future[None] = self._loop.create_future()
        self._job_id: str | None = None
        self.credentials = Credentials(settings.token, settings.run_id, lambda: self._job_id)
        self._saved_step = 0
        self._computation_count = 0
        self._is_withheld = False
        self._waiting_reduce_id: int | None = None
        self._heal_target: StepValue | None = None
        self._transfer_id: str | None = None
        self._copied_seconds = 0.0
        self._machine = RankMachine(settings.rank)
        self._client = client_type(settings, self, None if settings.rank else VolatileRecords(), {})
        self.send_reply = self._client.send_reply
        runner = RankRunner(self._machine, self._execute_effect, self.send_reply)
        self._runner, self._complete = runner, runner.handle_completion

    async def run(self) -> None:
        """Return once the member is released."""
        await asyncio.sleep(random.uniform(0, HEARTBEAT_SECONDS))  # Spreads the heartbeats.
        self.send_reply(ranks.SetFinalStep(self._behavior.final_step))
        async with asyncio.TaskGroup() as tasks:
            serving = tasks.create_task(self._client.run())
            await self._ended
            serving.cancel()

    def describe_rank(self) -> ranks.RankDescription:
        return ranks.RankDescription(
            self._job_id,
            "lightweight",
            SHARD_BYTES,
            self._behavior.final_step,
            self._machine.computed_layout is not None,
            epoch_number=self._machine.epoch.epoch if self._machine.epoch else 0,
            knows_saved_step=self._machine.knows_saved_step,
        )

    def find_implicit_data(self) -> None:
        return None

    def create_heartbeat(self) -> ranks.RankHeartbeat:
        if self._heal_target is None:
            return ranks.RankHeartbeat(not self._computation_count)
        if self._transfer_id and self._is_copying:
            self._copied_seconds += HEARTBEAT_SECONDS
            self._replay_updates()
        fraction = self._copied_seconds / self._behavior.heal_seconds if self._is_copying else 1
        byte_count = int(SHARD_BYTES * fraction)
        step = NO_STEP if self._is_copying else self._saved_step
        progress = HealProgress(step, SHARD_BYTES, byte_count, byte_count)
        return ranks.RankHeartbeat(not self._computation_count, heal_progress=progress)

    def count_stale_messages(self) -> dict[str, int]:
        return {}

    def accept_socket(self, client: socket.socket, channel: int) -> None:
        raise ProtocolError(f"channel {channel} is not served by a lightweight member")

    def fail(self, error: BaseException) -> None:
        if not self._ended.done():
            self._ended.set_exception(error)

    def execute_command(self, command: ranks.RankCommand) -> None:
        self._runner.execute_command(command)

    def _execute_effect(self, effect: work.RankEffect) -> None:
        # Every step has these effects, and a class pattern takes several times as long.
        if type(effect) is ranks.Compute:
            self._computation_count += 1
            if seconds := self._behavior.compute_seconds:
                self._loop.call_later(seconds, self._finish_compute, effect.request_id)
            else:
                self._finish_compute(effect.request_id)
        elif type(effect) is work.ReduceGradient:
            if effect.gradient is not None and self._is_withheld:
                self._waiting_reduce_id = effect.request_id
            else:
                self._complete(work.UpdateObtained(effect.request_id, update=()))
        elif type(effect) is work.ReleaseGradient:
            request_id, self._waiting_reduce_id = self._waiting_reduce_id, None
            self._is_withheld = False
            if request_id is not None:
                self._complete(work.UpdateObtained(request_id, update=()))
        elif type(effect) is work.ApplyUpdate:
            step = effect.link.step
            self._complete(work.StateHashed(effect.request_id, self._get_checksum(step)))
            self._store_update(effect.request_id, step)
        elif type(effect) is work.SaveState:
            self._saved_step = effect.step
        elif type(effect) is ranks.CommitStep:
            if self._on_saved:
                self._on_saved(effect.value.step, effect.epoch)
        else:
            self._execute_rare_effect(effect)

    def _execute_rare_effect(self, effect: work.RankEffect) -> None:
        match effect:
            case work.DownloadUpdate():
                self._complete(work.UpdateObtained(effect.request_id, update=()))
            case work.RepairUpdate():
                self._complete(
                    work.ReductionFailed(effect.request_id, (), "no data", is_link_fault=False)
                )
            case work.StoreUpdate():
                self._store_update(effect.request_id, effect.step)
            case work.FetchLayout():
                self._complete(work.LayoutObtained(effect.request_id))
            case ranks.EnterEpoch():
                self._job_id, self._heal_target, self._transfer_id = effect.job_id, None, None
            case work.RestoreState():
                self._restore_state(effect.request_id)
            case ranks.Heal():
                self._heal_target, self._transfer_id = effect.target, effect.transfer_id
                self._replay_updates()
            case messages.Follow(is_replayed=True) if self._heal_target:
                self._heal_target = effect.target
                self._replay_updates()
            case messages.AbortTransfers() if self._transfer_id in effect.transfer_ids:
                self._transfer_id = None
            case work.StoreCheckpoint():
                self._complete(work.CheckpointStored(effect.request_id))
            case ranks.CopyStripe():
                self.send_reply(messages.StripeCopied(effect.request_id))
            case ranks.Finish():
                self.send_reply(messages.Leave(can_step=False))
            case messages.Release() if not self._ended.done():
                self._ended.set_result(None)

    def _get_checksum(self, step: int) -> str:
        return xxhash.xxh3_128_hexdigest(
            b"%d" % step, math.ceil(self._rank / self._behavior.block_size)
        )

    def _finish_compute(self, request_id: int) -> None:
        self._computation_count -= 1
        self._is_withheld = True
        self._complete(work.GradientStarted(request_id, gradient=()))
        self._complete(work.VerificationEnded(request_id, is_intact=True))
        self._complete(
            work.GradientStored(request_id, True, self._behavior.compute_seconds, "none")
        )

    def _store_update(self, request_id: int, step: int) -> None:
        self._complete(work.UpdateStored(request_id, self._get_checksum(-step), UPDATE_BYTES, 0.0))

    def _restore_state(self, request_id: int) -> None:
        self._heal_target = self._transfer_id = None
        step = self._saved_step
        self._complete(work.StateRestored(request_id, step, self._get_checksum(step), False))

    @property
    def _is_copying(self) -> bool:
        """A member that has trained before only replays."""
        return self._saved_step == 0 and self._copied_seconds < self._behavior.heal_seconds

    def _replay_updates(self) -> None:
        target = self._heal_target
        if target and self._transfer_id and not (self._is_copying and target.step):
            self._saved_step = target.step
            self.send_reply(ranks.RankPosition(target.step, self._get_checksum(target.step)))


def _print_saved_step(step: int, epoch: int) -> None:
    print(json.dumps({"step": step, "epoch": epoch, "time": time.time()}), flush=True)


async def run_members(
    base: MemberSettings,
    groups: range,
    behavior: Behavior,
    *,
    prints_steps: bool = False,
    rank_range: range | None = None,
) -> None:
    """Run `rank_range`, or else every rank, of `groups` until all are released."""
    rank_range = rank_range or range(base.group_size)
    members: list[LightweightMember] = []
    for group in groups:
        for rank in rank_range:
            # Each member starts at another port of the range, so that none has to search.
            ports = base.ports[len(members) :] or base.ports
            is_observed = prints_steps and (group, rank) == (groups[0], rank_range[-1])
            settings = replace(base, group=group, rank=rank, ports=ports)
            on_saved = _print_saved_step if is_observed else None
            members.append(LightweightMember(settings, behavior, on_saved))

    def drain_groups() -> None:
        loop.remove_signal_handler(signal.SIGTERM)  # A second SIGTERM ends the process.
        for member in members[:: len(rank_range)]:
            member.send_reply(messages.Leave(can_step=True))

    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, drain_groups)
    await asyncio.gather(*(member.run() for member in members))


def parse_group_range(text: str) -> range:
    first, _, last = text.partition("-")
    if not (groups := range(int(first), int(last or first) + 1)):
        raise argparse.ArgumentTypeError(f"{text!r} is not FIRST-LAST with FIRST <= LAST")
    return groups


def _parse_seconds(text: str) -> float:
    if not 0 <= float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text!r} is not a non-negative number")
    return float(text)


def run_command(arguments: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--groups", type=parse_group_range, required=True, metavar="FIRST-LAST")
    parser.add_argument(
        "--ranks", type=parse_group_range, metavar="FIRST-LAST", help="default: all"
    )
    parser.add_argument("--group-size", type=int, help="default: EPOCHFENCE_GROUP_SIZE, or 1")
    parser.add_argument("--quorum", help="default: EPOCHFENCE_QUORUM")
    parser.add_argument("--history-dir", help="default: EPOCHFENCE_HISTORY_DIR, or no history")
    parser.add_argument("--compute-seconds", type=_parse_seconds, default=0.0)
    parser.add_argument("--heal-seconds", type=_parse_seconds, default=0.0)
    parser.add_argument("--block-size", type=int, default=1, help="ranks with equal checksums")
    parser.add_argument("--final-step", type=int, default=ENDLESS_FINAL_STEP)
    parser.add_argument(
        "--print-steps", action="store_true", help="print the first group's saved steps as JSON"
    )
    options = parser.parse_args(arguments)
    base = load_settings(
        quorum=options.quorum,
        group=options.groups[-1],
        rank=0,
        group_size=options.group_size,
        history_dir=options.history_dir,
    )
    raise_file_limit()
    member_count = len(options.groups) * len(options.ranks or range(base.group_size))
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    if 0 < file_limit < member_count * FILES_PER_MEMBER:
        raise ConfigurationError(
            f"{member_count} members need up to {member_count * FILES_PER_MEMBER} open files, but "
            f"the limit is {file_limit}; use more processes"
        )
    gc.set_threshold(GC_THRESHOLD)
    behavior = Behavior(
        options.compute_seconds, options.heal_seconds, options.final_step, options.block_size
    )
    uvloop.run(
        run_members(
            base,
            options.groups,
            behavior,
            prints_steps=options.print_steps,
            rank_range=options.ranks,
        )
    )


if __name__ == "__main__":
    try:
        run_command()
    except* EpochfenceError as errors:
        raise SystemExit(f"error: {errors.exceptions[0]}") from None
