from epochfence.state.memory import Array

def add_values(
    units: Array, values: Array, value_format: int, is_first: bool, multiplicity: int, /
) -> None: ...
def sum_operands(
    operands: list[tuple[Array, int]], output: Array, mean_format: int, divisor: int, /
) -> None: ...
