"""Keeps the frames that were in the sockets when one lane's resumable operation was aborted.

On a saturated link they are about 0.2 s of traffic, which a repetition or a repair would otherwise
send again (journal/late-frames.md). They are received into memory of their own, since the
operation's arrays are released.
"""

from collections.abc import Iterable

import numpy as np

from epochfence.collective.frames import Header, Kind
from epochfence.collective.operands import OperandStore
from epochfence.collective.plans import Hop
from epochfence.collective.reduction import Block, Reduction
from epochfence.state.memory import compute_checksum


class LateFrames:
    def __init__(
        self, reduction: Reduction, blocks: list[Block], store: OperandStore, peers: Iterable[int]
    ) -> None:
        self.reduction, self._store = reduction, store
        self._blocks = [block._replace(input=None) for block in blocks]
        self.peers = set(peers)
        """Those that may still send such frames. The lane removes the others."""

    def _find_hop(self, header: Header) -> Hop | None:
        is_expected = (
            header.sender in self.peers
            and (header.key, header.layout) == (self.reduction.key, self.reduction.layout)
            and header.block < len(self._blocks)
        )
        if not is_expected:
            return None
        plan = self._blocks[header.block].plan
        if (entry := plan.receives.get((header.sender, header.kind, header.start))) is None:
            return None
        hop = entry[1]
        byte_count = len(hop.span) * plan.dtypes[hop.source].itemsize
        return hop if byte_count == header.payload_bytes else None

    def allocate_destination(self, header: Header) -> memoryview | None:
        """Return None unless `header` is that of an operand or a result of the operation."""
        return np.empty(header.payload_bytes, np.uint8).data if self._find_hop(header) else None

    def add_frame(self, header: Header, payload: memoryview) -> None:
        """A wrong checksum is no error, since the sender may have withdrawn its input."""
        hop = self._find_hop(header)
        if hop is None or compute_checksum(payload) != header.payload_checksum:
            return
        block, data = self._blocks[header.block], np.asarray(payload)
        if header.kind == Kind.CONTRIBUTION:
            key = block.get_operand_key(hop.peer, hop.span, hop.source)
            self._store.add_operand(key, data, header.payload_checksum)
        elif not block.is_internal:
            span = block.get_result_span(hop.span, header.payload_checksum)
            self.reduction.late_results.append((span, data))
