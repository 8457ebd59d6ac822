"""Follows one rank's state through its commands and replies, and checks each transition."""

from msgspec.structs import replace

from epochfence.testing.checker import messages
from epochfence.testing.checker.evidence import (
    Application,
    Commit,
    Evidence,
    Member,
    RecordedGradient,
)
from epochfence.testing.checker.files import Event
from epochfence.testing.checker.messages import Json
from epochfence.testing.checker.report import Promise

SEQUENCED_COMMANDS = (messages.Compute, messages.Apply, messages.Rollback, messages.Finish)


class RankReader:
    def __init__(self, evidence: Evidence, member: Member) -> None:
        self._evidence, self._member = evidence, member
        self._announced_step = -1
        self._fork: messages.Fork | None = None
        self._checksum: str | None = None
        """The checksum of the state that a rollback restores; empty if that is invalid."""
        self._applied_step: int | None = None
        self._applied_checksum: str | None = None
        self._previous_command: Json | None = None
        self._requested_gradients: dict[int, RecordedGradient] = {}
        self._current_gradients: dict[int, RecordedGradient] = {}
        """By step, the last computation, unless a rollback or a heal has replaced its state."""
        self._reduce: messages.Reduce | messages.FetchUpdate | None = None
        self._repairable: messages.Reduce | None = None
        """The last all-reduce, even if it was cancelled."""
        self._is_reduced = False
        self._contribution: RecordedGradient | None = None
        self._pending_applies: dict[int, Application] = {}
        self._pending_writes: dict[int, list[messages.WriteStripe]] = {}
        self._stale_count = 0

    def _add_violation(self, promise: Promise, text: str) -> None:
        self._evidence.add_violation(promise, f"{self._member} {text}")

    def _get_own_checksum(self, checksums: tuple[str, ...]) -> str:
        """Since format 4, a rank above 0 records only its own."""
        return checksums[self._member.rank if len(checksums) > 1 else 0]

    def read_event(self, event: Event, message: object) -> None:
        if isinstance(message, messages.CommitStep):  # Its checksums differ between ranks.
            self._previous_command = {"epoch": message.epoch, "step": message.value.step}
        elif isinstance(message, SEQUENCED_COMMANDS):
            self._compare_with_other_ranks(message, event.body)
        if event.kind == "command":
            self._read_command(message, event.time)
        elif event.kind == "reply":
            self._read_reply(message, event.time)
        elif isinstance(message, messages.SavedStep):
            self._read_saved_step(message)
        elif isinstance(message, dict):
            stale_count = sum(message.values())
            self._evidence.counts["rejected_peer_messages"] += stale_count - self._stale_count
            self._stale_count = stale_count

    def _read_command(self, command: object, time: float) -> None:
        member = self._member
        match command:
            case messages.EnterEpoch():
                if command.fork != self._fork:
                    self._fork, self._announced_step = command.fork, -1
                    member.saved_step = member.committed_step = -1
                self._enter_epoch(command.epoch, command.value)
            case messages.Compute(is_warmup=False):
                self._start_compute(command)
            case messages.Reduce():
                self._start_reduce(command)
            case messages.RepairReduce():
                self._start_repair(command)
            case messages.FetchUpdate():
                self._repairable = None
                self._reduce, self._is_reduced, self._contribution = command, False, None
            case messages.CancelReduce():
                self._reduce = None
            case messages.Apply():
                self._start_apply(command)
            case messages.StoreStep():
                application = Application(member.epoch, command.step, command.stripe)
                self._pending_applies[command.request_id] = application
            case messages.CommitStep():
                self._record_commit_command(command.value, command.epoch, time)
            case messages.Rollback():
                if self._applied_step is not None:
                    self._current_gradients.pop(self._applied_step + 1, None)
                self._applied_step = self._applied_checksum = None
            case messages.Heal():
                self._current_gradients.clear()
                if command.epoch < member.epoch:
                    text = f"healed in epoch {command.epoch} after epoch {member.epoch}"
                    self._add_violation("P3", text)
            case messages.WriteStripe():
                # Each term numbers its checkpoints from 1.
                self._pending_writes.setdefault(command.checkpoint_id, []).append(command)
            case messages.Finish():
                self._evidence.final_steps.add(command.step)
            case messages.Release():
                member.is_released = True

    def _compare_with_other_ranks(self, command: object, body: Json) -> None:
        # A rank that reconnects has missed commands, and resumes with a CommitStep or a Rollback.
        previous, self._previous_command = self._previous_command, body
        if not isinstance(command, messages.Compute | messages.Apply):
            return
        key = (self._member.group, command.request_id)
        first = self._evidence.command_contexts.setdefault(key, (body, previous, self._member))
        if first[:2] != (body, previous):
            self._add_violation(
                "P1",
                f"and {first[2]} got different command sequences up to {type(command).__name__} "
                f"of step {command.step}",
            )

    def _enter_epoch(self, number: int, value: messages.Value) -> None:
        member, checksum = self._member, self._get_own_checksum(value.checksums)
        if number <= member.epoch:
            self._add_violation("P3", f"entered epoch {number} after epoch {member.epoch}")
        if value.step < member.saved_step:
            text = f"went back from saved step {member.saved_step} to {value.step}"
            self._add_violation("P1", f"{text} in epoch {number}")
        if self._checksum == "":
            # The leader may not know yet that the rollback failed.
            self._evidence.invalid_entries.append((member, number))
        elif self._checksum != checksum:
            self._add_violation(
                "P2",
                f"entered epoch {number} with checksum {self._checksum}, but step {value.step} "
                f"has {checksum}",
            )
        self._record_state(value.step, checksum)
        self._evidence.counts["epoch_entries"] += 1
        member.entered_epochs.add(number)
        member.epoch, member.saved_step = number, value.step

    def _record_state(self, step: int, checksum: str) -> None:
        # Until step 0 is saved, every group has its own initial state.
        if step > 0 and checksum:
            self._evidence.verified_states[step, self._member.rank, checksum] = self._member

    def _start_compute(self, command: messages.Compute) -> None:
        is_verified = command.verifies_state or (
            self._member.file.protocol >= messages.VERIFYING_PROTOCOL
        )
        indexes = [command.batch_index, *command.further_batch_indexes]
        continued = next(reversed(self._requested_gradients.values()), None)
        if command.continues_sum:
            if continued and continued.step == command.step and continued.is_finished:
                indexes += continued.batch_indexes
            else:
                self._add_violation("P8", f"continued a sum of step {command.step} that it lacks")
        gradient = RecordedGradient(
            command.step, tuple(sorted(indexes)), None if is_verified else True
        )
        self._requested_gradients[command.request_id] = gradient
        gradient.is_stale = command.step - 1 != (self._applied_step or self._member.saved_step)
        if not command.is_warmup:  # An audit's probe follows the gradient that is contributed.
            self._current_gradients[command.step] = gradient

    def _start_reduce(self, command: messages.Reduce) -> None:
        member, step = self._member, command.step
        gradient = self._current_gradients.get(step) if command.is_contributor else None
        self._reduce, self._is_reduced, self._contribution = command, False, gradient
        self._repairable = command
        if command.epoch != member.epoch:
            text = f"reduced step {step} for epoch {command.epoch} in epoch {member.epoch}"
            self._add_violation("P3", text)
        if step != member.saved_step + 1:
            self._add_violation("P2", f"reduced step {step} on saved step {member.saved_step}")
        elif command.is_contributor and (gradient is None or gradient.is_stale):
            text = f"contributed to step {step} without a gradient computed on step {step - 1}"
            self._add_violation("P2", text)
        if gradient:
            member.contributions[step].append(gradient)

    def _start_repair(self, command: messages.RepairReduce) -> None:
        """A repair continues the attempt's all-reduce, and is checked like it."""
        reduce, self._reduce, self._is_reduced = self._repairable, None, False
        operation = (self._member.epoch, command.step, command.attempt)
        if reduce and (reduce.epoch, reduce.step, reduce.attempt) == operation:
            self._reduce = replace(reduce, request_id=command.request_id)

    def _finish_reduce(self) -> None:
        """The all-reduce may begin during the computation, but cannot end before it."""
        self._is_reduced = True
        if (gradient := self._contribution) and not gradient.is_finished:
            text = f"contributed batch {gradient.batch_indexes[0]} to step {gradient.step}"
            self._add_violation("P8", f"{text} without a finished, finite gradient")

    def _start_apply(self, command: messages.Apply) -> None:
        step, reduce, epoch = command.step, self._reduce, self._member.epoch
        application = Application(epoch, step, command.stripe)
        if self._applied_step is not None:
            text = f"applied step {step} over unsaved step {self._applied_step} without a rollback"
            self._add_violation("P1", text)
        if reduce is None or not self._is_reduced:
            self._add_violation("P1", f"applied step {step} before it held the update")
        elif step != (reduce if isinstance(reduce, messages.Reduce) else reduce.value).step:
            self._add_violation("P1", f"applied the update of another step as step {step}")
        if isinstance(reduce, messages.Reduce):
            application.attempt, application.gradient = reduce.attempt, self._contribution
            if reduce.epoch < epoch:
                text = f"applied an update of epoch {reduce.epoch} in epoch {epoch}"
                self._add_violation("P3", text)
        self._pending_applies[command.request_id] = application
        self._applied_step, self._applied_checksum, self._reduce = step, None, None

    def _record_commit_command(self, value: messages.Value, epoch: int, time: float) -> None:
        member = self._member
        result = (
            self._get_own_checksum(value.checksums),
            self._get_own_checksum(value.update_checksums),
        )
        has_all_ranks = len(value.checksums) > member.rank and value.checksums[0]
        if has_all_ranks:
            self._evidence.commits[value.step][Commit(value, epoch, None)] = None
        else:
            self._evidence.follower_commits[value.step, epoch, member.rank, result] = member
        self._evidence.add_announcement(epoch, value.step, time)
        member.committed_step = value.step
        if epoch < member.epoch:
            if not has_all_ranks:
                unknown = ("",) * member.rank
                value = messages.Value(value.step, (*unknown, result[0]), (*unknown, result[1]))
            self._evidence.stale_commits.append((member, value, epoch, member.epoch))
        if value.step < member.saved_step:
            text = f"went back from saved step {member.saved_step} to {value.step}"
            self._add_violation("P1", text)
        if epoch in member.entered_epochs and (epoch, value.step) not in member.applications:
            text = f"was told that step {value.step} is saved before it had applied and synced it"
            self._add_violation("P1", text)
        # A rank that joined after the step was applied has nothing to commit.
        if self._applied_step == value.step:
            member.saved_step, self._checksum = value.step, self._applied_checksum
            self._applied_step = None
            self._current_gradients.pop(value.step, None)

    def _read_reply(self, reply: object, time: float) -> None:
        match reply:
            case messages.Computed() if gradient := self._requested_gradients.get(reply.request_id):
                gradient.is_finished = reply.is_finite
                shortest, seconds = self._evidence.compute_seconds, reply.compute_seconds
                shortest[gradient.step] = min(seconds, shortest.get(gradient.step, seconds))
            case messages.StateVerified() if reply.request_id in self._requested_gradients:
                self._requested_gradients[reply.request_id].is_intact = reply.is_intact
            case messages.Reduced() if self._reduce and reply.request_id == self._reduce.request_id:
                self._finish_reduce()
            case messages.Applied():
                self._read_applied(reply, time)
            case messages.RankPosition():
                self._checksum = reply.checksum
                self._record_state(reply.step, reply.checksum)
            case messages.CheckpointWritten():
                for write in self._pending_writes.pop(reply.checkpoint_id, ()):
                    checksum = self._get_own_checksum(write.snapshot.checksums)
                    key = (write.snapshot.step, self._member.rank, checksum)
                    self._evidence.written_stripes[key].add(write.stripe)

    def _read_applied(self, reply: messages.Applied, time: float) -> None:
        application = self._pending_applies.pop(reply.request_id, None)
        if application is None:
            self._add_violation("P1", f"reached checksum {reply.checksum} without a command")
            return
        application.result, application.time = (reply.checksum, reply.update_checksum), time
        if not reply.is_stored:
            application.stripe = None
        self._member.applications[application.epoch, application.step].append(application)
        # The reply to an attempt that was rolled back may arrive after the next Apply.
        if all(request_id < reply.request_id for request_id in self._pending_applies):
            self._applied_checksum = reply.checksum

    def _read_saved_step(self, saved: messages.SavedStep) -> None:
        member, step = self._member, saved.index
        if not self._announced_step < step <= member.saved_step:
            self._add_violation(
                "P1",
                f"told its program that step {step} is saved, after step {self._announced_step} "
                f"and with commit records up to step {member.saved_step}",
            )
        self._announced_step = step
        self._evidence.announced_states[step, member.rank, saved.checksum] = member
        self._evidence.counts["saved_step_callbacks"] += 1
        lists = saved.batch_lists or {g: (i,) for g, i in (saved.batch_indexes or {}).items()}
        self._evidence.add_reported_batches(member.epoch, step, saved.batch_runs or lists or ())
