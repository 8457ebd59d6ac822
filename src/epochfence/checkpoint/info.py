"""What an export says about its job, step and batch position."""

import logging

import msgspec

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import Record
from epochfence.protocol.schedule import BatchPosition, BatchRanges, create_batch_position

logger = logging.getLogger(__name__)


class ExportInfo(Record, frozen=True):
    job_id: str
    step: int
    checksums: tuple[str, ...]
    batch_count: int | None
    """The batches in all steps up to `step`; None if the disks no longer record it."""
    pending_batch_indexes: tuple[int, ...] | None = None
    """The unconsumed batches below the highest consumed one; None if they are not recorded."""
    inputs: dict[str, str] = msgspec.field(default_factory=dict)
    """The job's inputs, such as its batch size."""
    quarantined_batch_indexes: tuple[int, ...] = ()
    """A job that continues from `batch_position` tries them again."""
    is_weights_only: bool = False
    skipped_batches: BatchRanges = ()
    """What rollbacks have left out."""
    has_header_checksum: bool = True
    """Format 1 has none, so a flipped bit in its metadata cannot be detected."""

    @property
    def batch_position(self) -> BatchPosition:
        """The consumed batches, for the `batch_position` of a job that continues this one."""
        return self.get_batch_position()

    def get_batch_position(self, *, allow_unverified: bool = False) -> BatchPosition:
        """`allow_unverified` accepts the position of format 1, which has no checksum."""
        subject = f"the export of step {self.step} of job {self.job_id}"
        if self.batch_count is None:
            raise ConfigurationError(
                f"{subject} has no batch position, because the disks recorded none for that "
                "checkpoint; resume that job and export while it runs"
            )
        pending = self.pending_batch_indexes or ()
        position = create_batch_position(self.batch_count, pending, self.skipped_batches)
        if self.pending_batch_indexes is None:
            logger.warning(
                "%s does not record its pending batches; if it was taken shortly after an epoch "
                "change, a job that continues from it skips or repeats some batches",
                subject,
            )
        if not (self.has_header_checksum or allow_unverified):
            raise ConfigurationError(
                f"{subject} has format 1, so no checksum covers its batch position {position}; "
                "compare that with the job's logs, and accept it with "
                "get_batch_position(allow_unverified=True)"
            )
        return position
