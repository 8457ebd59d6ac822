"""Follows one rank's state through its commands and replies, and checks each transition."""

from epochfence.testing.checker.evidence import Application, Commit, Evidence, Member, parse_value
from epochfence.testing.checker.files import Event, Json
from epochfence.testing.checker.report import Promise

SEQUENCED_COMMANDS = frozenset({"Compute", "Apply", "Rollback", "Promote", "Finish"})


class RankReader:
    def __init__(self, evidence: Evidence, member: Member) -> None:
        self._evidence, self._member = evidence, member
        self._epoch = 0
        self._saved_step = -1
        self._announced_step = -1
        self._checksum: str | None = None
        """The checksum of the state that a rollback restores; empty if that is invalid."""
        self._applied_step: int | None = None
        self._applied_checksum: str | None = None
        self._previous_command: Json | None = None
        self._computations: dict[int, Json] = {}
        """By step, the Compute commands that ran on a state that is still valid."""
        self._reduce: Json | None = None
        self._is_reduced = False
        self._batch_index: int | None = None
        self._pending_applies: dict[int, tuple[int, Json, int | None]] = {}
        self._stale_count = 0

    def _add_violation(self, promise: Promise, text: str) -> None:
        self._evidence.add_violation(promise, f"{self._member} {text}")

    def read_event(self, event: Event) -> None:
        match event.kind:
            case "command":
                self._read_command(event.body, event.time)
            case "reply":
                self._read_reply(event.body)
            case "saved":
                self._read_saved_step(event.body)
            case "counters":
                stale_count = sum(event.body.values())
                self._evidence.counts["rejected_peer_messages"] += stale_count - self._stale_count
                self._stale_count = stale_count

    def _read_command(self, command: Json, time: float) -> None:
        name = command["type"]
        if name in SEQUENCED_COMMANDS:
            self._compare_with_other_ranks(command)
        match name:
            case "EnterEpoch":
                self._enter_epoch(command)
            case "Compute" if not command.get("is_warmup"):
                self._computations[command["step"]] = command
            case "Reduce":
                self._start_reduce(command)
            case "FetchUpdate":
                self._reduce, self._is_reduced, self._batch_index = command, False, None
            case "Apply":
                self._start_apply(command)
            case "Reaffirm":
                self._pending_applies[command["request_id"]] = (self._epoch, command, None)
            case "Promote":
                self._promote_step(command, time)
            case "Rollback":
                if self._applied_step is not None:
                    self._computations.pop(self._applied_step + 1, None)
                self._applied_step = self._applied_checksum = None
            case "Heal":
                self._computations.clear()
                if command["epoch"] < self._epoch:
                    text = f"healed in epoch {command['epoch']} after epoch {self._epoch}"
                    self._add_violation("P3", text)
            case "Release":
                self._member.is_released = True

    def _compare_with_other_ranks(self, command: Json) -> None:
        # A rank that reconnects has missed commands, and resumes with a Promote or a Rollback.
        previous, self._previous_command = self._previous_command, command
        if command["type"] not in ("Compute", "Apply"):
            return
        key = (self._member.group, command["request_id"])
        first = self._evidence.command_contexts.setdefault(key, (command, previous, self._member))
        if first[:2] != (command, previous):
            self._add_violation(
                "P1",
                f"and {first[2]} got different command sequences up to {command['type']} of "
                f"step {command['step']}",
            )

    def _enter_epoch(self, command: Json) -> None:
        member, number, value = self._member, command["epoch"], parse_value(command["value"])
        if number <= self._epoch:
            self._add_violation("P3", f"entered epoch {number} after epoch {self._epoch}")
        if value.step < self._saved_step:
            text = f"went back from saved step {self._saved_step} to {value.step} in epoch {number}"
            self._add_violation("P1", text)
        if self._checksum == "":
            # The leader may not know yet that the rollback failed.
            self._evidence.invalid_entries.append((member, number))
        elif self._checksum != value.checksums[member.rank]:
            self._add_violation(
                "P2",
                f"entered epoch {number} with checksum {self._checksum}, but step {value.step} "
                f"has {value.checksums[member.rank]}",
            )
        self._record_state(value.step, value.checksums[member.rank])
        self._evidence.counts["epoch_entries"] += 1
        member.entered_epochs.add(number)
        self._epoch, self._saved_step = number, value.step

    def _record_state(self, step: int, checksum: str) -> None:
        # Until step 0 is saved, every group has its own initial state.
        if step > 0 and checksum:
            self._evidence.verified_states[step, self._member.rank, checksum] = self._member

    def _start_reduce(self, command: Json) -> None:
        step, computation = command["step"], self._computations.get(command["step"])
        self._reduce, self._is_reduced, self._batch_index = command, False, None
        if command["epoch"] != self._epoch:
            text = f"reduced step {step} for epoch {command['epoch']} in epoch {self._epoch}"
            self._add_violation("P3", text)
        if step != self._saved_step + 1:
            self._add_violation("P2", f"reduced step {step} on saved step {self._saved_step}")
        elif command["is_contributor"] and computation is None:
            text = f"contributed to step {step} without a gradient computed on step {step - 1}"
            self._add_violation("P2", text)
        elif command["is_contributor"] and computation:
            self._batch_index = computation["batch_index"]

    def _start_apply(self, command: Json) -> None:
        step, reduce = command["step"], self._reduce
        if self._applied_step is not None:
            text = f"applied step {step} over unsaved step {self._applied_step} without a rollback"
            self._add_violation("P1", text)
        if reduce is None or not self._is_reduced:
            self._add_violation("P1", f"applied step {step} before it held the update")
        elif reduce.get("epoch", self._epoch) < self._epoch:
            text = f"applied an update of epoch {reduce['epoch']} in epoch {self._epoch}"
            self._add_violation("P3", text)
        is_reduced = reduce is not None and reduce["type"] == "Reduce"
        pending = (self._epoch, command | {"is_reduced": is_reduced}, self._batch_index)
        self._pending_applies[command["request_id"]] = pending
        self._applied_step, self._applied_checksum, self._reduce = step, None, None

    def _promote_step(self, command: Json, time: float) -> None:
        value, epoch = parse_value(command["value"]), command["epoch"]
        self._evidence.commits[value.step][Commit(value, epoch, None)] = None
        self._evidence.add_announcement(value.step, time)
        if epoch < self._epoch:
            self._evidence.old_promotions.append((self._member, value, epoch, self._epoch))
        if value.step < self._saved_step:
            text = f"went back from saved step {self._saved_step} to {value.step}"
            self._add_violation("P1", text)
        # A rank that joined after the step was applied has nothing to promote.
        if self._applied_step == value.step:
            self._saved_step, self._checksum = value.step, self._applied_checksum
            self._applied_step = None
            self._computations.pop(value.step, None)

    def _read_reply(self, reply: Json) -> None:
        match reply["type"]:
            case "Reduced" if self._reduce:
                self._is_reduced |= reply["request_id"] == self._reduce["request_id"]
            case "Applied":
                self._read_applied(reply)
            case "RankPosition":
                self._checksum = reply["checksum"]
                self._record_state(reply["step"], reply["checksum"])
            case "SetFinalStep":
                self._evidence.final_step = max(self._evidence.final_step, reply["final_step"])

    def _read_applied(self, reply: Json) -> None:
        epoch, command, batch_index = self._pending_applies.pop(reply["request_id"])
        stripe = command["stripe"]
        self._member.applications[epoch, command["step"]].append(
            Application(
                reply["checksum"],
                reply["update_checksum"],
                (stripe["index"], stripe["count"]) if stripe else None,
                batch_index,
                command.get("is_reduced", False),
            )
        )
        # The reply to an attempt that was rolled back may arrive after the next Apply.
        if all(request_id < reply["request_id"] for request_id in self._pending_applies):
            self._applied_checksum = reply["checksum"]

    def _read_saved_step(self, saved: Json) -> None:
        step = saved["index"]
        if not self._announced_step < step <= self._saved_step:
            self._add_violation(
                "P1",
                f"told its program that step {step} is saved, after step {self._announced_step} "
                f"and with commit records up to step {self._saved_step}",
            )
        self._announced_step = step
        self._evidence.announced_states[step, self._member.rank, saved["checksum"]] = self._member
        self._evidence.counts["saved_step_callbacks"] += 1
        if saved["batch_indexes"] not in (reported := self._evidence.reported_batches[step]):
            reported.append(saved["batch_indexes"])
