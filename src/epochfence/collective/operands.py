"""One lane's memory for received operands and partial sums.

Operands stay until the next step, so that a repeated all-reduce need not receive them again. Their
senders decide that by checksum, so nothing here depends on what happened between two attempts.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from epochfence.collective.topology import CACHE_LINE_BYTES
from epochfence.state.memory import Array, allocate_buffer

OperandKey = tuple[int, int, int, int]
"""The sender, the segment, the first element in the segment, and the number of bytes."""
PARTIAL_SUM_SENDER = -1
MIN_REUSED_SHARE = 0.25
"""If a repeated all-reduce has no use for more of the operands, their memory is reused instead."""


@dataclass(slots=True)
class Operand:
    data: Array
    checksum: int | None = None
    """That of the frame which filled `data`. It is None until a frame is complete."""


@dataclass
class OperandStore:
    """Serves the operations of one phase."""

    _step: int | None = None
    _operands: dict[OperandKey, Operand] = field(default_factory=dict)
    _memory: Array = field(default_factory=lambda: np.empty(0, np.uint8))
    _used_bytes: int = 0

    def begin_operation(self, step: int, byte_count: int, keys: Iterable[OperandKey]) -> bool:
        """Return whether `step` is repeated. `keys` are read only then."""
        is_repeated, self._step = step == self._step, step
        kept = {k: self._operands[k] for k in keys if k in self._operands} if is_repeated else {}
        if kept and sum(key[3] for key in kept) >= MIN_REUSED_SHARE * self._used_bytes:
            self._operands = kept
            return True
        self._operands, self._used_bytes = {}, 0
        byte_count += CACHE_LINE_BYTES
        if not byte_count <= len(self._memory) <= 2 * byte_count + CACHE_LINE_BYTES:
            memory = allocate_buffer(byte_count + byte_count // 8 + CACHE_LINE_BYTES)
            self._memory = memory[-memory.ctypes.data % CACHE_LINE_BYTES :]
        return is_repeated

    def get_checksum(self, key: OperandKey) -> int | None:
        return operand.checksum if (operand := self._operands.get(key)) else None

    def ensure_operand(self, key: OperandKey) -> Operand:
        if (operand := self._operands.get(key)) is None:
            start, byte_count = self._used_bytes, key[3]
            self._used_bytes += byte_count + -byte_count % CACHE_LINE_BYTES
            data = self._memory[start : start + byte_count]
            if len(data) < byte_count:  # After a crash, the survivors own larger slices.
                data = np.empty(byte_count, np.uint8)
            operand = self._operands[key] = Operand(data)
        return operand

    def add_operand(self, key: OperandKey, data: Array, checksum: int) -> None:
        self._operands[key] = Operand(data, checksum)

    def discard_operands(self) -> None:
        self._operands = {}
