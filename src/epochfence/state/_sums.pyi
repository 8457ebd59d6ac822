from epochfence.state.memory import Array

def sum_operands(
    operands: list[tuple[Array, int]],
    output: Array,
    output_format: int,
    divisor: int,
    float32_factor: float = 1.0,
    /,
) -> None: ...
