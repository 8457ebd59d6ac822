"""The records in a job's object store, and the messages by which holders upload a checkpoint."""

import re
from typing import Literal
from urllib.parse import urlsplit

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import (
    CommitRecord,
    EpochRecord,
    Message,
    Record,
    Schedule,
    Snapshot,
    Stripe,
    Term,
)

URL_SCHEMES = ("file", "s3", "gs")
ExportPhase = Literal["stage", "write", "verify"]
"""The holders exchange chunks of transposed tensors, fill the files, and then read them back."""
_BUCKET_NAME = re.compile(r"[A-Za-z0-9._-]+")
_UPLOAD_NAME = re.compile(r"step-\d+-term-(\d+)-([0-9a-f]+)-(\d+)")


def normalize_store_url(url: str) -> str:
    """Raises ConfigurationError, which omits `url` if that may contain a credential."""
    if any(character in url for character in "@?#"):
        raise ConfigurationError(
            "checkpoint_url must not contain '@', '?' or '#'; pass credentials and endpoints in "
            "the environment, such as AWS_ACCESS_KEY_ID and AWS_ENDPOINT_URL"
        )
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise ConfigurationError(f"checkpoint_url={url!r} is not a URL: {error}") from None
    segments = [segment for segment in parts.path.split("/") if segment]
    is_directory = parts.scheme == "file"
    is_bucket = _BUCKET_NAME.fullmatch(parts.netloc)
    has_location = url.startswith("file:///") and segments if is_directory else is_bucket
    if parts.scheme not in URL_SCHEMES or not has_location or {".", ".."} & set(segments):
        raise ConfigurationError(
            f"checkpoint_url={url!r} is not s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or "
            "file:///ABSOLUTE/PATH"
        )
    return "/".join([f"{parts.scheme}://{parts.netloc}", *segments])


def format_upload_name(step: int, term: Term, sequence_number: int) -> str:
    return f"step-{step:010d}-term-{term.counter}-{term.service_id:x}-{sequence_number}"


def parse_upload_order(name: str) -> tuple[Term, int] | None:
    """Return the order in which uploads were started, or None if `name` is not an upload's."""
    match = _UPLOAD_NAME.fullmatch(name)
    return (Term(int(match[1]), int(match[2], 16)), int(match[3])) if match else None


class UploadLocation(Message, frozen=True):
    url: str
    name: str
    index_id: str = ""
    """A holder writes only if it finds this index's marker, and so sees the service's store."""


class ExportLocation(Message, frozen=True):
    """A directory whose files have their headers. On a lease's connection, it is a request.

    The holders of the leased checkpoint then fill the files. Answered with SharedExportResult.
    """

    directory: str
    phase: ExportPhase = "write"
    round_index: int = 0
    round_count: int = 1
    """A rank writes in round `rank % round_count`, and verifies in the next one.

    The phase "verify" is the round with `round_index == round_count`, in which no rank writes.
    """

    def get_rank_phase(self, rank: int) -> ExportPhase | None:
        """Return None if `rank` is idle in this round."""
        if self.phase == "stage":
            return "stage"
        write_round_index = rank % self.round_count
        if self.round_index == write_round_index:
            return "write"
        return "verify" if self.round_index == write_round_index + 1 else None


class SharedExportResult(Message, frozen=True):
    error: str = ""


class Upload(Record, frozen=True):
    """A saved step whose chunks and manifests are all in the store."""

    name: str
    time: float
    """The Unix time at which its step was the last saved one."""
    epoch: EpochRecord
    """This epoch was the newest at that time."""
    commit: CommitRecord
    schedule: Schedule
    """It has the batches that the steps up to `commit` have not consumed."""

    @property
    def snapshot(self) -> Snapshot:
        return self.commit.value.snapshot

    @property
    def step(self) -> int:
        return self.commit.value.step


class StoreIndex(Record, frozen=True):
    """The one mutable object of a store. Each write is conditional on the previous version."""

    index_id: str
    """It is random, so that an index which was deleted and created again is another witness."""
    version: int = 0
    job_id: str | None = None
    """The job with this lineage id owns the store. It is None until a job has saved step 0."""
    term: Term = Term()
    """No service with a lower term writes the index."""
    uploads: tuple[Upload, ...] = ()
    """The complete uploads, oldest first. No other upload exists for a reader."""
    epoch: EpochRecord | None = None
    """This is the last epoch that has started without a quorum of its predecessor's disks."""
    is_sealed: bool = False
    """The job has stopped on the newest upload, and saves no step until this is cleared."""


class UploadStripe(Message, frozen=True):
    """Has a holder upload the chunks whose first copy is on `stripe`, from its own disk."""

    request_id: int
    location: UploadLocation | ExportLocation
    snapshot: Snapshot
    stripe: Stripe


class StripeUploaded(Message, frozen=True):
    request_id: int
    error: str = ""
