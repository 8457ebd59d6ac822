"""What the service knows of the job's object store, and its running upload."""

import copy
import math
from collections.abc import Set
from typing import NamedTuple

from epochfence.protocol.records import Snapshot, Term
from epochfence.protocol.status import LastStepStatus
from epochfence.protocol.uploads import ExportLocation, StoreIndex, Upload, UploadLocation
from epochfence.quorum.effects import AccessIndex, IndexResult
from epochfence.quorum.state.storage import CheckpointWrite

MIN_RETRY_SECONDS = 0.5
MAX_INDEX_RETRY_SECONDS = 5.0
MAX_UPLOAD_RETRY_SECONDS = 60.0
MAX_FINAL_RETRY_SECONDS = 5.0
MIN_FINAL_FAILURE_COUNT = 3
SEAL_REQUEST_SECONDS = 1.0


def _get_backoff_seconds(failure_count: int, limit_seconds: float) -> float:
    return min(limit_seconds, MIN_RETRY_SECONDS * 2.0 ** min(failure_count - 1, 16))


class IndexView:
    """The last version of one store's index that this term has read or written."""

    def __init__(self, url: str | None = None) -> None:
        self.url = url
        self.index: StoreIndex | None = None
        self.is_known = False
        """The last request has succeeded, so an `index` of None means that the store has none."""
        self.has_unlisted_uploads = False
        self.request: AccessIndex | None = None
        """At most one request is unanswered."""
        self.error = ""
        self.failure_count = 0
        self._has_write_failed = False
        """Only a write clears that error, since reads may work while writes fail."""
        self.answered_at = self.written_at = self.changed_at = self.retry_at = -math.inf
        self._unsealed_base: StoreIndex | None = None
        """The last write without a seal was to replace this version."""

    @property
    def has_lasting_seal(self) -> bool:
        """False while a write that is unanswered or has timed out can still remove the seal."""
        return self.index is not None and self.index.is_sealed and self.index != self._unsealed_base

    def start_request(self, request: AccessIndex) -> None:
        self.request = request
        if request.index and not request.index.is_sealed:
            self._unsealed_base = request.expected

    def record_result(self, result: IndexResult, now: float) -> None:
        self.request, self.answered_at, self.is_known = None, now, not result.error
        if result.error:
            self._has_write_failed |= result.request.index is not None
            self.error, self.failure_count = result.error, self.failure_count + 1
            self.retry_at = now + _get_backoff_seconds(self.failure_count, MAX_INDEX_RETRY_SECONDS)
            return
        self.has_unlisted_uploads = result.has_unlisted_uploads
        if result.index != self.index:
            self.index, self.changed_at = result.index, now
        if result.is_written:
            self.written_at = now
        if result.is_written or not self._has_write_failed:
            self.error, self.failure_count, self._has_write_failed = "", 0, False


class StripeAssignment(NamedTuple):
    request_id: int
    stripe_index: int
    connection: int | None


class StripeTransfer:
    """The holders of `write` each send one stripe to `location`, once they have written it."""

    def __init__(self, location: UploadLocation | ExportLocation, write: CheckpointWrite) -> None:
        self.location, self.write = location, write
        self.failure_counts = dict.fromkeys(range(len(write.holders)), 0)
        """For each stripe that is not sent yet, this many of its holders have failed."""
        self.assignments: dict[int, StripeAssignment] = {}
        """A group has at most one in all transfers."""
        self.last_error = ""

    @property
    def is_complete(self) -> bool:
        return not self.failure_counts

    def add_assignment(self, group: int, assignment: StripeAssignment) -> None:
        self.assignments[group] = assignment

    def skip_holder(self, stripe_index: int) -> None:
        self.failure_counts[stripe_index] += 1

    def end_assignment(self, group: int, error: str) -> None:
        stripe_index = self.assignments.pop(group).stripe_index
        if error:
            self.skip_holder(stripe_index)
            self.last_error = f"group {group}: {error}"
        else:
            del self.failure_counts[stripe_index]


class RunningUpload(NamedTuple):
    upload: Upload
    transfer: StripeTransfer


class StoreState:
    def __init__(self) -> None:
        self.view = IndexView()
        self.running: RunningUpload | None = None
        self.exports: dict[int, StripeTransfer] = {}
        """Each is by the connection of its lease."""
        self.upload_error = ""
        """The last upload has failed for this reason."""
        self.retry_at = -math.inf
        self.final_snapshot: Snapshot | None = None
        """The leaving groups wait for the upload of this step."""
        self.last_final_snapshot: Snapshot | None = None
        """Unlike `final_snapshot`, it outlasts the release of those groups."""
        self._final_failure_times: list[float] = []
        self.parent_write: CheckpointWrite | None = None
        """During a rollback's load, this is the write of the last saved step's checkpoint."""
        self.shutdown_started_at = self.final_hold_started_at = math.inf
        self.is_final_hold_cancelled = False
        """The last upload has failed, so the service exits with a running epoch instead."""
        self.last_step: LastStepStatus | None = None
        self.reported_error = ""
        self.required_term: Term | None = None
        """The service must repeat its recovery in a higher term than this."""
        self.is_awaited = False
        """The recovery has its proof, and waits only for the store, as a standby would too."""
        self.may_be_sealed = False
        """No step is saved until this term has written an unsealed index."""
        self.resumed_upload: Upload | None = None
        """The job continues from it, and its new id has no epoch yet."""
        self.last_arrival_at = -math.inf
        """When a group last joined those that wait for an epoch of the inactive job."""
        self._arrived_groups: Set[int] = frozenset()
        self._seal_requested_at = -math.inf
        self._sealable_epoch: int | None = None
        self._failure_count = self._sequence_number = 0

    def select_url(self, url: str | None) -> None:
        if url != self.view.url:
            self.view, self.running, self.upload_error = IndexView(url), None, ""

    def assume_index(self, view: IndexView) -> None:
        """Let a rehearsal use what an earlier term of this process has read."""
        self.view = copy.copy(view)

    def allocate_number(self) -> int:
        self._sequence_number += 1
        return self._sequence_number

    def start_upload(self, upload: Upload, write: CheckpointWrite) -> None:
        assert self.view.url is not None and self.view.index is not None
        location = UploadLocation(self.view.url, upload.name, self.view.index.index_id)
        self.running = RunningUpload(upload, StripeTransfer(location, write))

    def start_export(
        self, connection: int, location: ExportLocation, write: CheckpointWrite
    ) -> None:
        self.exports[connection] = StripeTransfer(location, write)

    def end_export(self, connection: int) -> None:
        del self.exports[connection]

    def list_transfers(self) -> list[StripeTransfer]:
        return [*self.exports.values(), *([self.running.transfer] if self.running else [])]

    def cancel_upload(self) -> None:
        self.running = None

    def finish_upload(self) -> None:
        self.running, self.upload_error, self._failure_count = None, "", 0
        self._final_failure_times.clear()  # The seal has its own timeout.

    def fail_upload(self, error: str, now: float) -> None:
        self.running, self.upload_error = None, error
        self._failure_count += 1
        self._record_failure(now)
        limit = MAX_FINAL_RETRY_SECONDS if self.final_snapshot else MAX_UPLOAD_RETRY_SECONDS
        self.retry_at = now + _get_backoff_seconds(self._failure_count, limit)

    def _record_failure(self, now: float) -> None:
        if self.final_snapshot:
            self._final_failure_times.append(now)

    def has_final_upload_failed(self, timeout_seconds: float) -> bool:
        """Only a failure can make this True, so an attempt that advances is never abandoned."""
        times = self._final_failure_times
        return len(times) >= MIN_FINAL_FAILURE_COUNT and times[-1] - times[0] >= timeout_seconds

    def record_index_result(self, result: IndexResult, now: float, *, is_witness: bool) -> None:
        """`is_witness` is False if a seal could be in another index than that of `result`."""
        self.view.record_result(result, now)
        if result.error:
            self._record_failure(now)
        if is_witness and result.is_written and result.index and not result.index.is_sealed:
            self.may_be_sealed = False

    def require_term(self, term: Term) -> None:
        self.required_term = term

    def set_awaited(self, is_awaited: bool) -> None:
        self.is_awaited = is_awaited

    def set_may_be_sealed(self, may_be_sealed: bool) -> None:
        self.may_be_sealed = may_be_sealed

    def record_arrivals(self, groups: Set[int], now: float) -> None:
        """A group that restarts counts once, until an epoch starts or all groups have left."""
        if not groups <= self._arrived_groups:
            self.last_arrival_at = now
        self._arrived_groups = self._arrived_groups | groups if groups else frozenset()

    def start_resume(self, upload: Upload) -> None:
        self.resumed_upload = upload

    def start_epoch(self) -> None:
        self.resumed_upload, self.may_be_sealed, self._seal_requested_at = None, False, -math.inf

    def request_seal(self, epoch: int, now: float) -> int | None:
        """Return the round number of a due request: the negated `epoch`, which no recovery uses."""
        if now < self._seal_requested_at + SEAL_REQUEST_SECONDS:
            return None
        self._seal_requested_at = now
        return -epoch

    def confirm_seal_request(self, round_number: int) -> None:
        self._sealable_epoch = -round_number

    def is_seal_confirmed(self, epoch: int) -> bool:
        return self._sealable_epoch == epoch

    def set_final_snapshot(self, snapshot: Snapshot | None) -> None:
        if snapshot != self.final_snapshot:
            self.final_snapshot, self.retry_at = snapshot, -math.inf
            self.last_final_snapshot = snapshot or self.last_final_snapshot
            self._final_failure_times.clear()

    def set_parent_write(self, write: CheckpointWrite | None) -> None:
        self.parent_write = write

    def set_last_step(self, last_step: LastStepStatus | None) -> None:
        self.last_step = last_step

    @property
    def is_shutting_down(self) -> bool:
        """The service is about to exit. The job trains on until the store has answered."""
        return self.shutdown_started_at < math.inf

    @property
    def has_final_hold(self) -> bool:
        """The exiting service starts no epoch, and stores the last saved step."""
        return self.final_hold_started_at < math.inf

    def start_final_hold(self, now: float) -> None:
        self.final_hold_started_at = min(self.final_hold_started_at, now)

    def cancel_final_hold(self) -> None:
        self.final_hold_started_at, self.is_final_hold_cancelled = math.inf, True

    def start_shutdown(self, now: float) -> None:
        self.shutdown_started_at = min(self.shutdown_started_at, now)

    def record_reported_error(self, error: str) -> None:
        self.reported_error = error
