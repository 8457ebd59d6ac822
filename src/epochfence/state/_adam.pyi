from collections.abc import Sequence

from epochfence.state.memory import Array

def step_adam(
    buffers: Sequence[Array],
    scalars: Sequence[float],
    is_bfloat16: bool,
    block_sums: tuple[tuple[Array, ...], Array, Array] | None = None,
    offsets: Sequence[int] = ...,
    /,
) -> None: ...
