from collections.abc import Sequence

from epochfence.state.memory import Array

_Piece = tuple[Sequence[int], int, Sequence[float], bool, Sequence[int]]
"""The addresses of a parameter, its moments and its gradient, their byte count, the scalars,
whether they are bfloat16, and the offsets of the first three in the state."""

def step_adam(
    pieces: tuple[_Piece, ...], block_sums: tuple[tuple[Array, ...], Array, Array] | None, /
) -> None: ...
