"""The simulated object store, its faults, and the invariants of its index."""

from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

from epochfence.protocol.records import CommitRecord, Stripe
from epochfence.protocol.uploads import (
    StoreIndex,
    StripeUploaded,
    Upload,
    UploadLocation,
    UploadStripe,
    parse_upload_order,
)
from epochfence.quorum.effects import AccessIndex, DeleteUploads, IndexResult
from epochfence.testing.simulator import data_model
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.world import Process

if TYPE_CHECKING:
    from epochfence.testing.simulator.job import Job
    from epochfence.testing.simulator.member import MemberProcess

STORE_URL = "s3://simulated/job"
TIMEOUT_SECONDS = 2.0
MAX_LATE_WRITE_SECONDS = 6.0
UNREACHABLE_ERROR = "the store is unreachable"


class SimulatedStore:
    def __init__(self, job: "Job") -> None:
        self._job, self._world = job, job.world
        self.index: StoreIndex | None = None
        self.unreachable_hosts: set[str] = set()
        self.is_down = False
        self.is_read_only = False
        """Every write fails, as in a full bucket."""
        self.timeout_probability = 0.0
        """A request that times out may take effect at once, later or never."""
        self.witnessed_epoch_count = self.seal_count = 0
        self._chunks: dict[tuple[str, str], int] = {}
        """It has a bit mask of the uploaded chunks, by the upload's name and their checksum."""

    def _is_reachable(self, process: Process) -> bool:
        return not self.is_down and process.host not in self.unreachable_hosts

    def access_index(
        self, service: Process, request: AccessIndex, on_result: Callable[[IndexResult], None]
    ) -> None:
        """A request that was sent takes effect even if `service` has died since."""
        world = self._world
        failure = partial(on_result, IndexResult(request, None, UNREACHABLE_ERROR))

        def execute_request() -> None:
            self._write_index(request)
            result = IndexResult(request, self.index)
            service.schedule_action(world.draw_delay(), partial(on_result, result))

        if not self._is_reachable(service) or (self.is_read_only and request.index):
            service.schedule_action(world.random.uniform(0, TIMEOUT_SECONDS), failure)
        elif world.random.random() < self.timeout_probability:
            service.schedule_action(world.random.uniform(0, TIMEOUT_SECONDS), failure)
            if world.random.random() < 0.7:
                delay = world.random.uniform(0, MAX_LATE_WRITE_SECONDS) * world.random.random()
                world.schedule_action(delay, partial(self._write_index, request))
        else:
            world.schedule_action(world.draw_delay(), execute_request)

    def _write_index(self, request: AccessIndex) -> None:
        previous, index = self.index, request.index
        if index is None or request.expected != previous:
            return
        self._world.log_event("INDEX", (index.version, index.term, index.is_sealed))
        self.index = index
        if previous and previous.index_id == index.index_id:
            require(index.term >= previous.term, "P3", f"the index returns to {index.term}")
            self.witnessed_epoch_count += index.epoch != previous.epoch
            self.seal_count += index.is_sealed and not previous.is_sealed
        for upload in index.uploads:
            self._check_upload(upload, is_new=not (previous and upload in previous.uploads))
        if index.is_sealed and not (previous and previous.is_sealed):
            step, saved_step = index.uploads[-1].step, self._job.invariants.saved_step
            is_valid = step == saved_step or self._job.operator.has_forced_recovery
            require(is_valid, "P7", f"step {step} is sealed, but step {saved_step} is saved")

    def _check_upload(self, upload: Upload, *, is_new: bool) -> None:
        location = UploadLocation(STORE_URL, upload.name)
        is_complete = all(self._has_object(location, each) for each in upload.snapshot.checksums)
        require(is_complete, "P7", f"the index has the incomplete upload {upload.name}")
        if is_new and not self._job.operator.has_forced_recovery:
            saved = self._job.invariants.get_branch(upload.commit.epoch).saved
            is_saved = saved.get(upload.step) == upload.commit.value
            require(is_saved, "P1", f"the upload {upload.name} is not of a saved step")

    def check_commit(self, commit: CommitRecord) -> None:
        """Even a forced recovery saves no step under a seal, unless it has left the store."""
        if self.index and self.index.is_sealed and self._job.settings.checkpoint_url == STORE_URL:
            step, sealed_step = commit.value.step, self.index.uploads[-1].step
            require(step <= sealed_step, "P7", f"step {step} follows the sealed step {sealed_step}")

    def delete_uploads(self, request: DeleteUploads) -> None:
        newest = max(filter(None, map(parse_upload_order, request.published_names)))
        for name, checksum in list(self._chunks):
            order = parse_upload_order(name)
            if order and order < newest and name not in request.published_names:
                del self._chunks[name, checksum]

    def _has_object(self, location: UploadLocation, checksum: str) -> bool:
        return self._chunks.get((location.name, checksum)) == data_model.ALL_CHUNKS

    def can_read(self, process: Process, location: UploadLocation | None, checksum: str) -> bool:
        is_stored = location is not None and self._has_object(location, checksum)
        return is_stored and self._is_reachable(process)

    def upload_stripe(self, member: "MemberProcess", command: UploadStripe) -> None:
        assert isinstance(command.location, UploadLocation)
        checksum, mask = command.snapshot.checksums[member.rank], _get_own_mask(command.stripe)
        error = ""
        if not self._is_reachable(member) or self._world.random.random() < self.timeout_probability:
            error = UNREACHABLE_ERROR
        elif self.is_read_only:
            error = "the store is full"
        elif member.disk.chunks.get(checksum, 0) & mask != mask:
            error = "the disk lacks the stripe"
        else:
            key = (command.location.name, checksum)
            self._chunks[key] = self._chunks.get(key, 0) | mask
        member.send_reply(StripeUploaded(command.request_id, error))


def _get_own_mask(stripe: Stripe) -> int:
    return sum(1 << chunk for chunk in range(stripe.index, data_model.CHUNK_COUNT, stripe.count))
