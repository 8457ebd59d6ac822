"""Reads a group leader's traffic with the service, and checks its order."""

from epochfence.testing.checker.evidence import (
    Acknowledgement,
    Commit,
    Evidence,
    Member,
    parse_value,
)
from epochfence.testing.checker.files import Event, Json


class LeaderReader:
    def __init__(self, evidence: Evidence, member: Member) -> None:
        self._evidence, self._member = evidence, member
        self._promised_term: tuple[int, ...] = ()
        self._proposals: dict[int, Json] = {}
        self._epoch = 0
        self._is_member = False
        self._received_commit: Commit | None = None
        self._transfer: Json | None = None
        """The Heal command of the transfer that the group was not told has ended."""

    def read_event(self, event: Event) -> None:
        if event.kind == "sent":
            self._read_sent(event.body)
        elif event.kind == "received":
            self._read_received(event.body, event.time)
        elif event.kind == "command":
            self._read_command(event.body, event.time)

    def _read_sent(self, message: Json) -> None:
        evidence = self._evidence
        match message["type"]:
            case "Acknowledge":
                fields = message["acknowledgement"]
                value = parse_value(fields["value"])
                self._member.acknowledgements[fields["epoch"], value.step].append(
                    Acknowledgement(value, fields["attempt"], fields["batch_index"])
                )
                if message.get("aborted_results"):
                    # The service discards retained gradients that it cannot verify.
                    evidence.failed_attempts.add((fields["epoch"], fields["attempt"]))
            case "Hello":
                position = message.get("batch_position") or {}
                pending = frozenset(position.get("pending_batch_indexes", ()))
                evidence.batch_positions.add((position.get("batch_count", 0), pending))
            case "Report":
                self._read_report(message)
            case "ReduceFailed":
                evidence.failed_attempts.add((message["epoch"], message["attempt"]))
            case "GradientRejected" | "StorageFailed":
                evidence.faulted_epochs.add(self._epoch)

    def _read_report(self, report: Json) -> None:
        term = tuple(report["membership"].get("term", ()))
        if term < self._promised_term:
            self._evidence.add_violation(
                "P3", f"{self._member} reported to term {term} after term {self._promised_term}"
            )
        if term != self._promised_term and self._is_member:
            self._evidence.recovered_epochs.add(self._epoch)
        self._promised_term = max(term, self._promised_term)
        if commit := report["progress"].get("commit"):
            self._evidence.add_commit(commit)

    def _read_received(self, message: Json, time: float) -> None:
        evidence = self._evidence
        match message["type"]:
            case "Directive":
                self._read_commit(message["commit"], time)
                if message["attempt"]:
                    evidence.retried_attempts.add((message["epoch"], message["attempt"] - 1))
            case "Exclude":
                self._read_commit(message["commit"], time)
                self._is_member = False
            case "Retain":
                evidence.retentions.add((tuple(message["checkpoint_steps"]), message["log_floor"]))
            case "Propose":
                proposal = message["proposal"]
                self._proposals[proposal["number"]] = proposal
                self._member.proposed_epochs.add((tuple(proposal["term"]), proposal["number"]))
                if base := message.get("base"):
                    evidence.add_epoch(base, time)
                    if self._transfer and self._transfer["epoch"] < base["number"]:
                        self._report_silent_end(self._transfer, f"epoch {base['number']}")

    def _read_commit(self, fields: Json | None, time: float) -> None:
        if fields is None:
            return
        commit = self._received_commit = self._evidence.add_commit(fields)
        member, step = self._member, commit.value.step
        self._evidence.add_announcement(step, time)
        if commit.epoch in member.entered_epochs and not any(
            (sent.value, sent.attempt) == (commit.value, commit.attempt)
            for sent in member.acknowledgements.get((commit.epoch, step), ())
        ):
            self._evidence.add_violation(
                "P1",
                f"{member} was told that epoch {commit.epoch} saved step {step} before it had "
                "acknowledged that result",
            )

    def _read_command(self, command: Json, time: float) -> None:
        transfer = self._transfer
        match command["type"]:
            case "EnterEpoch":
                self._enter_epoch(command["epoch"], time)
            case "Promote":
                value, received = parse_value(command["value"]), self._received_commit
                if received is None or received.value != value:
                    self._evidence.add_violation(
                        "P5",
                        f"{self._member} took step {value.step} for saved without a commit record "
                        "from the service",
                    )
            case "Heal":
                if transfer and transfer["transfer_id"] != command["transfer_id"]:
                    self._report_silent_end(transfer, f"transfer {command['transfer_id']}")
                self._transfer = command
            case "AbortTransfers" if transfer:
                if transfer["transfer_id"] in command["transfer_ids"]:
                    self._transfer = None

    def _report_silent_end(self, transfer: Json, successor: str) -> None:
        self._transfer = None
        self._evidence.add_violation(
            "P4",
            f"{self._member} learned of {successor}, but was never told that its transfer "
            f"{transfer['transfer_id']} had ended",
        )

    def _enter_epoch(self, number: int, time: float) -> None:
        evidence, record = self._evidence, self._proposals.get(number)
        if record is None or tuple(record["term"]) < self._promised_term:
            evidence.add_violation(
                "P3",
                f"{self._member} entered epoch {number} without a proposal of term "
                f"{self._promised_term}",
            )
        if record is not None:
            evidence.add_epoch(record, time)
        if not self._is_member:
            evidence.admitting_epochs.add(number)
        if self._transfer:
            evidence.admitted_transfers[self._transfer["transfer_id"]] = number
        self._epoch, self._is_member, self._transfer = number, True, None
