"""What a rank needs of an all-reduce. `Collective` documents the methods."""

import socket
from collections.abc import Sequence, Set
from concurrent.futures import Future
from typing import Protocol

from epochfence.collective.reduction import InputProgress, ResultSpan, Segment
from epochfence.protocol.failure_domains import Sites
from epochfence.protocol.records import Address, InheritedSlices
from epochfence.state.memory import Array


class Reducer(Protocol):
    """Averages arrays over the groups of an epoch. No method waits for the network."""

    @property
    def rejected_count(self) -> int: ...

    @property
    def finished_spans(self) -> Sequence[ResultSpan]: ...

    @property
    def late_results(self) -> Sequence[tuple[ResultSpan, Array]]: ...

    @property
    def has_own_results(self) -> bool: ...

    def accept(self, accepted: socket.socket) -> None: ...

    def set_epoch(
        self,
        job_id: str,
        epoch: int,
        peers: dict[int, Address],
        inherited: InheritedSlices | None = None,
        *,
        sites: Sites = (),
        saved_step: int | None = None,
    ) -> None: ...

    def start_reduce(
        self,
        step: int,
        attempt: int,
        segments: list[Segment],
        contributors: frozenset[int],
        layout_digest: str,
        inputs: InputProgress | None = None,
        phase: int = 0,
        divisor: int | None = None,
    ) -> Future[None]: ...

    def set_outputs(self, outputs: list[Array]) -> None: ...

    def find_result_holders(self, lost_groups: Set[int]) -> set[int]: ...

    def list_relayed_ranges(self) -> list[tuple[int, int, int]] | None: ...

    def release_memory(self) -> None: ...

    def abort(self) -> None: ...

    def get_unreachable(self) -> tuple[int, ...]: ...

    def measure_send_seconds(self) -> float: ...

    def is_receiving(self) -> bool | None: ...
