"""The chunk protocol: a Request frame, then a Response frame and the manifests and chunks it names.

The chunks are followed by a frame that says whether the source overwrote them during the send.
"""

from typing import Annotated

import msgspec

from epochfence.protocol.records import Record, Stripe
from epochfence.storage.files import MAX_PAYLOAD_BYTES
from epochfence.transport.framing import encode_frame

MAX_REQUEST_BYTES = 16 << 10
MAX_REQUEST_CHUNK_COUNT = 512
MAX_MANIFEST_COUNT = 256
MAX_CHUNK_COUNT = 1 << 20
SMALL_REQUEST_BYTES = 256 << 10
"""Its chunks take one system call, so a shorter switch interval would only cost CPU time."""
INTACT_TRAILER, OVERWRITTEN_TRAILER = encode_frame(False), encode_frame(True)
"""Their lengths are equal, so that one system call receives the chunks and their trailer."""

ChunkIndex = Annotated[int, msgspec.Meta(ge=0, le=MAX_CHUNK_COUNT)]
Ranges = tuple[tuple[ChunkIndex, ChunkIndex], ...]
ManifestLength = Annotated[int, msgspec.Meta(ge=1, le=MAX_PAYLOAD_BYTES)]


class TransferTag(Record, frozen=True, array_like=True):
    job_id: str
    epoch: int
    transfer_id: str
    """Empty for an export and for the update of an adopted step."""


class Request(Record, frozen=True, omit_defaults=True):
    tag: TransferTag
    client_id: int
    checksum: str
    manifest_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_MANIFEST_COUNT)] = 0
    """Asks for the object's manifest and, above 1, for those of the preceding updates."""
    chunks: Annotated[tuple[ChunkIndex, ...], msgspec.Meta(max_length=MAX_REQUEST_CHUNK_COUNT)] = ()
    is_conditional: bool = False
    """Skip the chunks that are no longer among the least served."""
    copy_index: int = 0
    """Selects among the source's copies of a chunk, after one was corrupt."""
    update_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_MANIFEST_COUNT)] = 1
    """Above 1, the object is the bundle of the update `checksum` and the preceding ones."""


class Response(Record, frozen=True, omit_defaults=True):
    rejection: str = ""
    is_superseded: bool = False
    """The request's epoch or transfer has ended, so the rejection says nothing about the data."""
    manifest_lengths: Annotated[
        tuple[ManifestLength, ...], msgspec.Meta(max_length=MAX_MANIFEST_COUNT)
    ] = ()
    """The encodings follow this frame, since one may exceed the limit of a frame."""
    chunks: tuple[ChunkIndex, ...] = ()
    available: Ranges = ()
    least_served: Ranges = ()
    is_learner: bool = False
    is_contended: bool = False
    """The source is sending to other clients."""
    is_reducing: bool = False
    """The source is in a large all-reduce, which fills the queues of its link."""
    stripes: tuple[Stripe | None, ...] = ()
    """Those of the source's files of the object, and of the further manifests."""


def expand_ranges(ranges: Ranges, chunk_count: int) -> set[int]:
    indexes: set[int] = set()
    previous_stop = 0
    for start, stop in ranges:
        indexes.update(range(max(start, previous_stop), min(stop, chunk_count)))
        previous_stop = max(previous_stop, stop)
    return indexes
