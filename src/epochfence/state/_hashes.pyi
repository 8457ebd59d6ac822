from epochfence.state.memory import Array

def hash_pieces(
    pieces: list[memoryview | bytes],
    offset: int = 0,
    parity: Array | None = None,
    block_sums: tuple[tuple[Array, ...], Array, Array] | None = None,
    /,
) -> bytes | None: ...
def hash_bytes(data: memoryview | bytes, /) -> int | None: ...
def copy_uncached(target: memoryview, source: memoryview, /) -> None: ...
def copy_floats(
    target: Array, source: Array, item_bytes: int, bypasses_cache: bool, /
) -> tuple[int, int]: ...
