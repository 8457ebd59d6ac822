"""Models of the traffic between members: the all-reduce and the heal."""

from functools import partial, reduce
from typing import TYPE_CHECKING

from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import Address, HealProgress, Snapshot, StepValue
from epochfence.protocol.schedule import list_contributors
from epochfence.protocol.service_messages import (
    AbortTransfers,
    Follow,
    StripeCopied,
    TransferFailed,
)
from epochfence.rank import effects as work
from epochfence.testing.simulator import data_model
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.world import Process, World

if TYPE_CHECKING:
    from epochfence.testing.simulator.member import MemberProcess

UNREACHABLE_SECONDS = 1.0
MISSING_SECONDS = 5.0
REPLAY_SECONDS = 0.004
COPY_TICK_COUNT = 10
BYTES_PER_SECOND = 1000
REPAIR_PROBABILITY = 0.8
"""That the sources of one rank hold every result, once all gradients are released."""


class StripeServer(Process):
    """A launcher's server of one data directory."""

    def __init__(self, world: World, host: str, address: Address, disk: data_model.Disk) -> None:
        super().__init__(world, host, str(address))
        self.address, self.disk = address, disk


def _is_available(member: "MemberProcess", sources: dict[int, Address], checksum: str) -> bool:
    def is_reachable(process: Process) -> bool:
        return process.is_running and member.world.can_exchange(member, process)

    job = member.job
    servers = filter(None, map(job.stripe_servers.get, sources.values()))
    others = filter(None, map(job.members_by_address.get, sources.values()))
    peers = [member, *filter(is_reachable, others)]
    disks = [*(peer.disk for peer in peers), *(s.disk for s in servers if is_reachable(s))]
    is_in_memory = any(checksum == p.saved_state or checksum in p.recent_updates for p in peers)
    return is_in_memory or bool(data_model.count_copies(disks, checksum))


def copy_stripe(member: "MemberProcess", command: ranks.CopyStripe) -> None:
    sources = {**command.sources, **(member.epoch.peers if member.epoch else {})}
    step, checksum = command.snapshot.step, command.snapshot.checksums[member.rank]
    reply = StripeCopied(command.request_id)
    if member.disk.is_full:
        reply = StripeCopied(command.request_id, "no space left")
    elif _is_available(member, sources, checksum):
        member.disk.write_stripe(checksum, step, True, command.stripe)
    else:
        reply = StripeCopied(command.request_id, "data is missing", is_data_missing=True)
    member.send_reply(reply)


class ReduceModel:
    """A member has the result once every peer has started the attempt and can be reached."""

    def __init__(self, member: "MemberProcess") -> None:
        self._member = member
        self._command: work.ReduceGradient | work.DownloadUpdate | None = None
        self._participants: dict[int, tuple[ReduceModel, data_model.SimulatedGradient | None]] = {}
        self._started_at = 0.0
        self._receiving_since: float | None = None
        self._last_operation = (0, 0, 0)
        self._last_reduction: work.ReduceGradient | None = None
        self._repair_id: int | None = None

    def _has_received_update(self) -> bool:
        """Start the update's transmission if necessary, and return whether it has ended."""
        member, seconds = self._member, self._member.job.update_seconds
        if self._receiving_since is None:
            self._receiving_since = member.world.now
            if seconds:
                member.schedule_action(seconds, self.advance)
        return member.world.now >= self._receiving_since + seconds

    def get_download_progress(self) -> HealProgress | None:
        if not isinstance(self._command, work.DownloadUpdate) or self._receiving_since is None:
            return None
        seconds = self._member.world.now - self._receiving_since
        return HealProgress(verified_bytes=int(seconds * BYTES_PER_SECOND))

    def cancel(self) -> None:
        self._command = self._repair_id = None

    def check_order(self, command: work.ReduceGradient) -> None:
        """The collective refuses an operation that does not follow the last one of its epoch."""
        member, last = self._member, self._last_operation
        assert member.epoch is not None
        operation = self._last_operation = (member.epoch.epoch, command.attempt, command.step)
        is_ordered = (
            operation == last
            if command.is_scattered
            else operation[0] != last[0] or operation > last
        )
        require(is_ordered, "P3", f"{member.name} starts all-reduce {operation} after {last}")

    def start_repair(self, effect: work.RepairUpdate) -> None:
        member, world, reduction = self._member, self._member.world, self._last_reduction
        self._command, self._repair_id = None, effect.request_id

        def finish_repair() -> None:
            if self._repair_id != effect.request_id or member.epoch is None:
                return
            is_released = len(self._participants) == len(member.epoch.peers)
            if reduction and is_released and is_covered:
                world.log_event("REPAIR", member.name)
                self._finish(effect.request_id, self._compute_update(reduction.step))
            else:
                failure = work.ReductionFailed(
                    effect.request_id, (), "incomplete", False, False, False, is_result_lost
                )
                member.complete(failure)

        # A late participant may still finish the update, so this also tests a wrong report.
        peer_count = len(member.epoch.peers) if member.epoch else 0
        is_result_lost = reduction is not None and len(self._participants) < peer_count
        is_covered = member.job.has_large_updates and world.random.random() < REPAIR_PROBABILITY
        seconds = member.job.update_seconds / 2 * world.random.random() if is_covered else 0.0
        member.schedule_action(seconds, finish_repair)

    def start(self, command: work.ReduceGradient | work.DownloadUpdate) -> None:
        member, job = self._member, self._member.job
        self._command, self._started_at = command, member.world.now
        self._receiving_since = self._repair_id = self._last_reduction = None
        if isinstance(command, work.DownloadUpdate):
            member.schedule_action(member.world.draw_delay(), self.advance)
            return
        assert member.epoch is not None
        member.check_contribution(command.step)
        self.check_order(command)
        if command.gradient and command.gradient.is_overwritten and not command.is_scattered:
            member.world.log_event("OVERWRITTEN", member.name)
            failure = work.ReductionFailed(
                command.request_id, (), "overwritten", False, True, False
            )
            self._command = None
            member.complete(failure)
            return
        self._last_reduction = command
        record = job.invariants.epochs.get(member.epoch.epoch)
        key = (
            record.term if record else None,
            member.epoch.epoch,
            command.step,
            command.attempt,
            member.rank,
        )
        self._participants = job.reductions.setdefault(key, {})
        job.invariants.check_participation(member.group, self._participants)
        self.send_gradient()

    def send_gradient(self) -> None:
        """Take part in the running all-reduce, unless the gradient is withheld."""
        member, command = self._member, self._command
        if not isinstance(command, work.ReduceGradient) or member.group in self._participants:
            return
        if command.gradient and not command.gradient.is_released:
            return
        is_overwritten = command.gradient and command.gradient.is_overwritten
        require(not is_overwritten, "P1", f"{member.name} releases an overwritten gradient")
        self._participants[member.group] = (self, command.gradient)
        if member.epoch and len(self._participants) == len(member.epoch.peers):
            for model, _ in self._participants.values():
                model._member.schedule_action(3 * member.world.draw_delay(), model.advance)

    def advance(self) -> tuple[int, ...]:
        """Finish the operation if possible, and return the unreachable peers."""
        member, command = self._member, self._command
        if command is None or member.epoch is None:
            return ()
        if isinstance(command, work.DownloadUpdate):
            if not _is_available(member, command.sources, command.checksum):
                self._receiving_since = None
            elif self._has_received_update():
                self._finish(command.request_id, command.checksum)
            return ()
        peers = {g: member.job.members_by_address[a] for g, a in member.epoch.peers.items()}
        lost = tuple(
            group
            for group, peer in peers.items()
            if not (peer.is_running and member.world.can_exchange(member, peer))
        )
        is_reset = any(not (peers[g].is_alive or peers[g].is_machine_off) for g in lost)
        if is_reset or member.job.should_reset_collective():
            self._command = None
            failed = lost or (member.world.random.choice(list(peers)),)
            member.complete(work.ReductionFailed(command.request_id, failed, "connection reset"))
        elif not lost and len(self._participants) == len(peers) and self._has_received_update():
            self._finish(command.request_id, self._compute_update(command.step))
        return lost if member.world.now - self._started_at > UNREACHABLE_SECONDS else ()

    def _compute_update(self, step: int) -> str:
        member = self._member
        epoch = member.machine.epoch
        assert epoch is not None
        inputs = {group: value for group, (_, value) in self._participants.items() if value}
        expected = set(list_contributors(epoch.schedule, step))
        head = member.machine.head
        assert head is not None
        base, previous = head.checksums[member.rank], head.update_checksums[member.rank]
        gradients = (
            data_model.compute_gradient(state, index)
            for gradient in inputs.values()
            for index, state in gradient.states.items()
        )
        update = data_model.compute_update(step, base, previous, gradients)
        member.job.links[update] = data_model.SimulatedUpdateLink(step, base, previous)
        batches = {group: tuple(sorted(gradient.states)) for group, gradient in inputs.items()}
        stages = (gradient.stage for gradient in inputs.values())
        member.job.stage_checks.check_gradients(epoch.epoch, step, stages)
        member.job.invariants.record_inputs(
            epoch.epoch, step, batches, expected, member.revision_attempt
        )
        return update

    def _finish(self, request_id: int, update: str) -> None:
        self._command = None
        self._member.complete(
            work.UpdateObtained(request_id, update, self._member.job.has_large_updates)
        )


class PrefetchModel:
    """The arrival time of a learner's updates. Once it has caught up, it prefetches the next."""

    def __init__(self, update_seconds: float) -> None:
        self._update_seconds = update_seconds
        self._started_at: float | None = None
        self._has_prefetched = False
        self.target_received_at = 0.0

    def enable_prefetch(self, now: float) -> None:
        if self._started_at is None:
            self._started_at = now

    def _get_remaining_seconds(self, now: float) -> float:
        elapsed = now - (self.target_received_at if self._started_at is None else self._started_at)
        return max(0.0, self._update_seconds - elapsed)

    def start_fetch(self, now: float) -> float:
        """Return the seconds until the saved update arrives. The next prefetch starts at once."""
        seconds = self._get_remaining_seconds(now)
        if self._started_at is not None:
            self._started_at, self._has_prefetched = now, True
        return seconds

    def estimate_avoidable_hold(self, now: float) -> float:
        if self._started_at is None:
            return self._update_seconds
        return 0.0 if self._has_prefetched else self._get_remaining_seconds(now)


class HealModel:
    """Replays from the member's own state if every update is available, else copies first."""

    def __init__(self, member: "MemberProcess") -> None:
        self._member = member
        self._heal: ranks.Heal | None = None
        self._target: StepValue | None = None
        self._is_open = self._is_changing_state = False
        self._copy: tuple[Snapshot, int] | None = None
        self._missing_since: float | None = None
        self._mismatch_count = 0
        self._prefetch = PrefetchModel(member.job.update_seconds)

    def stop_heal(self) -> None:
        self._heal = self._copy = None
        self._is_changing_state, self._mismatch_count = False, 0
        self._prefetch = PrefetchModel(self._member.job.update_seconds)

    def handle_command(self, command: ranks.Heal | Follow | AbortTransfers) -> None:
        if isinstance(command, AbortTransfers):
            self._is_open &= not (self._heal and self._heal.transfer_id in command.transfer_ids)
            return
        if isinstance(command, Follow) and not command.is_replayed:
            return
        if isinstance(command, ranks.Heal):
            self._heal, self._is_open, self._missing_since = command, True, None
        self._target, self._prefetch.target_received_at = command.target, self._member.world.now
        self._member.schedule_action(REPLAY_SECONDS, partial(self.advance, is_tick=False))

    def _find_updates(self, heal: ranks.Heal, base: Snapshot) -> list[str] | None:
        member = self._member
        assert self._target is not None
        state = self._target.checksums[member.rank]
        update = self._target.update_checksums[member.rank]
        updates: list[str] = []
        while state != base.checksums[member.rank]:
            link = member.job.links.get(update)
            if (
                not link
                or link.step <= base.step
                or not _is_available(member, heal.sources, update)
            ):
                return None
            updates.insert(0, update)
            state, update = link.base, link.previous
        return updates

    def advance(self, *, is_tick: bool = True) -> HealProgress | None:
        member, heal = self._member, self._heal
        if heal is None or self._target is None:
            return None
        if self._is_open and not self._is_changing_state:
            self._pursue_target(heal, self._target, is_tick)
        return HealProgress(
            member.saved_step,
            COPY_TICK_COUNT if self._copy else 0,
            self._copy[1] if self._copy else 0,
            missing="data is missing" if self._missing_since is not None else "",
            avoidable_hold_seconds=self._prefetch.estimate_avoidable_hold(member.world.now),
        )

    def _pursue_target(self, heal: ranks.Heal, target: StepValue, is_tick: bool) -> None:
        member = self._member
        own_step, own_state = member.inherited or (member.saved_step, member.saved_state)
        own = Snapshot(own_step, (own_state,) * member.job.group_size)
        if member.saved_state == target.checksums[member.rank]:
            self._missing_since = None
            return
        if not self._mismatch_count and (updates := self._find_updates(heal, own)) is not None:
            self._change_state(own_state, updates, target)
            return
        for base in filter(None, (heal.snapshot, heal.checkpoint)):
            state, updates = base.checksums[member.rank], self._find_updates(heal, base)
            is_uploaded = member.job.store.can_read(member, heal.upload, state)
            if updates is not None and (is_uploaded or _is_available(member, heal.sources, state)):
                self._missing_since = None
                copied = self._copy[1] if self._copy and self._copy[0] == base else 0
                self._copy = (base, copied + is_tick * member.job.copy_speed)
                if self._copy[1] >= COPY_TICK_COUNT:
                    self._change_state(state, updates, target)
                return
        self._missing_since = self._missing_since or member.world.now
        if member.world.now - self._missing_since > MISSING_SECONDS:
            self._missing_since = None
            member.send_reply(TransferFailed(heal.transfer_id, "data is missing"))

    def _change_state(self, state: str, updates: list[str], target: StepValue) -> None:
        member, prefetch = self._member, self._prefetch
        self._is_changing_state, self._missing_since = True, None
        fetch_seconds = prefetch.start_fetch(member.world.now) if updates else 0.0

        def replay_updates() -> None:
            if prefetch is not self._prefetch:
                return  # This heal has stopped.
            self._is_changing_state, self._copy, member.inherited = False, None, None
            member.state = reduce(data_model.apply_update, updates, state)
            if member.state != (expected := target.checksums[member.rank]):
                bases = [member.job.links[update].base for update in updates[1:]]
                member.job.invariants.check_replay_mismatch(member.name, [*bases, expected])
                member.state = member.saved_state
                self._mismatch_count += 1
                if self._mismatch_count > 1:
                    # The replay from the snapshot has failed too, and a launcher ends all ranks.
                    for process in filter(None, member.job.members[member.group]):
                        process.kill()
                return
            self._mismatch_count = 0
            member.saved_state, member.saved_step = member.state, target.step
            if target == self._target:
                prefetch.enable_prefetch(member.world.now)
            seconds = REPLAY_SECONDS + fetch_seconds
            member.send_reply(ranks.RankPosition(target.step, member.state, None, seconds))
            member.schedule_action(REPLAY_SECONDS, partial(self.advance, is_tick=False))

        member.schedule_action(fetch_seconds, partial(member.queue_task, replay_updates))
