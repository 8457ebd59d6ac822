from epochfence.state.memory import Array

def sum_operands(
    operands: list[tuple[Array, int]],
    output: Array,
    output_format: int,
    divisor: int,
    float32_factor: float = 1.0,
    is_hashed: bool = False,
    /,
) -> list[int]:
    """With `is_hashed`, return the XXH3-64 of each operand and then of `output`."""

def sum_row_squares(rows: Array, output: Array, is_float64: bool, /) -> None:
    """Set each element of `output` to the sum of its row's squares, in float32 or float64."""
