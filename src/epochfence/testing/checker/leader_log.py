"""Reads a group leader's traffic with the service, and checks its order."""

from epochfence.testing.checker import messages
from epochfence.testing.checker.evidence import Commit, Evidence, Member, SentAcknowledgement
from epochfence.testing.checker.files import Event
from epochfence.testing.checker.report import Promise


class LeaderReader:
    def __init__(self, evidence: Evidence, member: Member) -> None:
        self._evidence, self._member = evidence, member
        self._promised_term: messages.Term = ()
        self._proposals: dict[int, messages.EpochRecord] = {}
        self._is_member = False
        self._directed_attempt = (0, 0)
        self._received_commit: Commit | None = None
        self._transfer: messages.Heal | None = None
        """The transfer that the group was not told has ended."""

    def _add_violation(self, promise: Promise, text: str) -> None:
        self._evidence.add_violation(promise, f"{self._member} {text}")

    def read_event(self, event: Event, message: object) -> None:
        if event.kind == "sent":
            self._read_sent(message, event.time)
        elif event.kind == "received":
            self._read_received(message, event.time)
        elif event.kind == "command":
            self._read_command(message, event.time)

    def _read_sent(self, message: object, time: float) -> None:
        evidence, member = self._evidence, self._member
        match message:
            case messages.Acknowledge(acknowledgement=sent):
                self._read_acknowledgement(sent, time)
                if message.aborted_results:
                    # The service discards retained gradients that it cannot verify.
                    evidence.failed_attempts.add((sent.epoch, sent.attempt))
            case messages.Hello():
                position = message.batch_position or messages.BatchPosition()
                evidence.batch_positions.add((position.batch_count, position.pending_batch_indexes))
                evidence.inherited_skipped_batches.update(position.skipped_batches)
                evidence.has_launcher |= message.launcher_id is not None
            case messages.Declaration():
                inputs = message.inputs.items()
                evidence.declared_inputs.update(inputs)
                evidence.overriding_inputs.update(i for i in inputs if i[0] in message.overrides)
            case messages.Report():
                self._read_report(message)
            case messages.ReduceFailed():
                evidence.failed_attempts.add((message.epoch, message.attempt))
            case messages.GradientRejected():
                evidence.failed_attempts.add((message.epoch, message.attempt))
                evidence.faulted_epochs.add(member.epoch)
                evidence.reported_fault_times[member.group].append(time)
            case messages.GroupFault():
                evidence.faulted_epochs.add(member.epoch)
                evidence.reported_fault_times[member.group].append(time)
            case messages.Departure():
                evidence.reported_fault_times[member.group].append(time)

    def _read_acknowledgement(self, sent: messages.Acknowledgement, time: float) -> None:
        key = (sent.epoch, sent.value.step)
        if not any(a.has_result(sent.value, 0) for a in self._member.applications.get(key, ())):
            text = f"acknowledged step {sent.value.step} before it had applied and synced it"
            self._add_violation("P1", text)
        # The term of an acknowledgement that follows its commit says nothing about that commit.
        term = self._promised_term if sent.value.step > self._member.committed_step else ()
        value = self._evidence.values.setdefault(sent.value, sent.value)
        self._member.acknowledgements[key].append(
            SentAcknowledgement(value, sent.attempt, sent.batch_index, sent.list_digest, term, time)
        )

    def _read_report(self, report: messages.Report) -> None:
        term = report.membership.term
        if term < self._promised_term:
            self._add_violation("P3", f"reported to term {term} after term {self._promised_term}")
        if term != self._promised_term and self._is_member:
            self._evidence.recovered_epochs.add(self._member.epoch)
        self._promised_term = max(term, self._promised_term)
        self._evidence.hosts.update(host for host, _ in report.addresses)
        if report.progress.commit:
            self._evidence.add_commit(report.progress.commit)

    def _read_received(self, message: object, time: float) -> None:
        evidence = self._evidence
        match message:
            case messages.Directive():
                self._read_commit(message.commit, time)
                self._directed_attempt = (message.epoch, message.attempt)
                evidence.directing_terms.setdefault(self._promised_term, time)
                if message.attempt:
                    evidence.retried_attempts.add((message.epoch, message.attempt - 1))
            case messages.Exclude():
                self._read_commit(message.commit, time)
                self._is_member = False
            case messages.Retain():
                evidence.retentions.add((message.checkpoint_steps, message.log_floor))
            case messages.Propose(proposal=proposal, base=base):
                self._proposals[proposal.number] = proposal
                self._member.proposed_epochs.add((proposal.term, proposal.number))
                if base:
                    evidence.add_epoch(base, time)
                    if self._transfer and self._transfer.epoch < base.number:
                        self._report_silent_end(self._transfer, f"epoch {base.number}")

    def _read_commit(self, record: messages.CommitRecord | None, time: float) -> None:
        if record is None:
            return
        commit = self._received_commit = self._evidence.add_commit(record)
        member, step = self._member, commit.value.step
        self._evidence.add_announcement(commit.epoch, step, time)
        if commit.epoch in member.entered_epochs and not member.find_acknowledgement(commit):
            self._add_violation(
                "P1",
                f"was told that epoch {commit.epoch} saved step {step} before it had "
                "acknowledged that result",
            )

    def _read_command(self, command: object, time: float) -> None:
        transfer = self._transfer
        match command:
            case messages.EnterEpoch():
                self._enter_epoch(command.epoch, time)
            case messages.Reduce() if (command.epoch, command.attempt) < self._directed_attempt:
                self._add_violation(
                    "P3",
                    f"reduced step {command.step} in epoch and attempt "
                    f"{command.epoch, command.attempt}, after {self._directed_attempt}",
                )
            case messages.CommitStep(value=value):
                if self._received_commit is None or self._received_commit.value != value:
                    text = "for saved without a commit record from the service"
                    self._add_violation("P5", f"took step {value.step} {text}")
            case messages.ScheduleRevision():
                self._evidence.add_revision(command)
                if command.epoch != self._member.epoch:
                    text = f"took a schedule of epoch {command.epoch} in epoch {self._member.epoch}"
                    self._add_violation("P3", text)
            case messages.Heal():
                if transfer and transfer.transfer_id != command.transfer_id:
                    self._report_silent_end(transfer, f"transfer {command.transfer_id}")
                self._transfer = command
                self._evidence.transfer_files[command.transfer_id].add(self._member.file)
            case messages.AbortTransfers() if transfer:
                if transfer.transfer_id in command.transfer_ids:
                    self._transfer = None

    def _report_silent_end(self, transfer: messages.Heal, successor: str) -> None:
        self._transfer = None
        self._add_violation(
            "P4",
            f"learned of {successor}, but was never told that its transfer "
            f"{transfer.transfer_id} had ended",
        )

    def _enter_epoch(self, number: int, time: float) -> None:
        evidence, record = self._evidence, self._proposals.get(number)
        if record is None or record.term < self._promised_term:
            text = f"entered epoch {number} without a proposal of term {self._promised_term}"
            self._add_violation("P3", text)
        if record is not None:
            evidence.add_epoch(record, time)
        if not self._is_member:
            evidence.admitting_epochs.setdefault(number, set()).add(self._member.group)
        if self._transfer:
            evidence.admitted_transfers[self._transfer.transfer_id] = number
        self._is_member, self._transfer = True, None
