"""Reads the log records of one service process, and checks their order."""

from epochfence.testing.checker import messages
from epochfence.testing.checker.evidence import Evidence, Service
from epochfence.testing.checker.files import Event
from epochfence.testing.checker.report import TransferSummary


class ServiceReader:
    def __init__(self, evidence: Evidence, service: Service) -> None:
        self._evidence, self._service = evidence, service
        self._name = service.file.name
        self._fork: messages.Fork | None = None
        self._open_transfers: set[str] = set()
        self._job_id = ""

    def read_event(self, event: Event, record: object) -> None:
        match record:
            case messages.TermRecord(term=term):
                if term < self._service.term:
                    text = f"{self._name} logged term {term} after term {self._service.term}"
                    self._evidence.add_violation("P3", text)
                self._service.term = term
                self._service.first_term = self._service.first_term or term
            case messages.TransferFence(term=term):
                self._evidence.transfer_fence_terms.add(term)
            case messages.EpochRecord():
                self._read_epoch(record, event.time)
            case messages.ScheduleRevision():
                self._evidence.add_revision(record)
            case messages.CommitRecord():
                self._read_commit(record, event.time)
            case messages.TransferRecord():
                self._read_transfer(record, event.time)
            case messages.Resize() | messages.RollBackJob():
                self._evidence.operations.append((event.time, record))
            case messages.Drain():
                self._evidence.reported_fault_times[record.group].append(event.time)

    def _read_epoch(self, record: messages.EpochRecord, time: float) -> None:
        evidence, number, term = self._evidence, record.number, self._service.term
        evidence.logged_epochs.add(number)
        if term and term < record.term:
            text = f"{self._name} logged epoch {number} of term {record.term} in old term {term}"
            evidence.add_violation("P3", text)
        if number < self._service.epoch:
            text = f"{self._name} logged epoch {number} after epoch {self._service.epoch}"
            evidence.add_violation("P3", text)
        for transfer_id in sorted(self._open_transfers):
            text = f"{self._name} logged epoch {number} while transfer {transfer_id} was open"
            evidence.add_violation("P4", text)
        self._open_transfers.clear()
        self._service.epoch = number
        self._service.first_epoch = min(self._service.first_epoch, number)
        self._job_id = record.job.job_id
        if record.job.fork != self._fork:
            self._fork, self._service.saved_step = record.job.fork, record.schedule.first_step - 1
        evidence.add_epoch(record, time)

    def _read_commit(self, record: messages.CommitRecord, time: float) -> None:
        evidence = self._evidence
        commit = evidence.add_commit(record)
        step = commit.value.step
        if step < self._service.saved_step:
            text = f"logged saved step {step} after saved step {self._service.saved_step}"
            evidence.add_violation("P1", f"{self._name} {text}")
        if commit.epoch < self._service.epoch:
            evidence.late_commits.add(commit)
        self._service.saved_step = step
        self._service.first_step = min(self._service.first_step, step)
        if self._job_id and step > 0:
            evidence.saving_job_ids.add(self._job_id)
        evidence.commit_logs[commit].append((self._service.term, time))
        key = (commit.epoch, step)
        evidence.log_times[key] = min(time, evidence.log_times.get(key, time))

    def _read_transfer(self, record: messages.TransferRecord, time: float) -> None:
        transfer_id, state = record.transfer_id, record.state
        self._evidence.transfer_files[transfer_id].add(self._service.file)
        terms, term = self._evidence.transfer_terms, self._service.term
        terms[transfer_id] = min(term, terms.get(transfer_id, term))
        summary = self._evidence.transfers.setdefault(
            transfer_id,
            TransferSummary(transfer_id, record.group, record.epoch, record.snapshot.step, time),
        )
        summary.opened_at = min(summary.opened_at, time)
        if state == "open":
            self._open_transfers.add(transfer_id)
            return
        self._open_transfers.discard(transfer_id)
        # A service with an old disk may end a transfer once more.
        if summary.ended_at is None or time < summary.ended_at:
            summary.ended_at, summary.state, summary.reason = time, state, record.reason
        if state == "aborted" and not record.reason:
            text = f"transfer {transfer_id} was aborted without a reason"
            self._evidence.add_violation("P4", text)
