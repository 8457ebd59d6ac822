from epochfence.state.memory import Array

def copy_rows(
    destination: memoryview, source: memoryview, indexes: Array, row_bytes: int, /
) -> None: ...
def step_adagrad(
    parameter: Array,
    sums: Array,
    indexes: Array,
    rows: Array,
    row_bytes: int,
    rate: float,
    epsilon: float,
    /,
) -> None: ...
