from epochfence.state.memory import Array

def hash_pieces(
    pieces: list[memoryview | bytes],
    offset: int = 0,
    parity: Array | None = None,
    block_sums: tuple[Array, Array, Array] | None = None,
    /,
) -> bytes | None: ...
def copy_floats(target: Array, source: Array, item_bytes: int, /) -> tuple[int, int]: ...
