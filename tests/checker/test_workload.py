from pathlib import Path

import msgspec
import numpy as np
import pytest

from epochfence.errors import ConfigurationError
from epochfence.protocol.steps import Step
from epochfence.state.memory import Array
from epochfence.testing.workload import (
    GRADIENT_NAME,
    Workload,
    WorkloadSettings,
    read_workload_file,
    write_workload_file,
)

SETTINGS = WorkloadSettings(
    state_bytes=2_000_006, gradient_bytes=100_000, group_size=2, compute_seconds=0
)


def read_bytes(workload: Workload) -> Array:
    return np.concatenate([array.reshape(-1).view(np.uint8) for array in workload.state.values()])


def compute_gradient(workload: Workload, batch_index: int) -> Array:
    return workload.compute_gradients(Step(1, batch_index, False, 1, 0))[GRADIENT_NAME].copy()


def apply_gradient(gradient: Array) -> Array:
    workload = Workload(SETTINGS, 0, 0)
    workload.apply_update(workload.state, {GRADIENT_NAME: gradient}, 1)
    return read_bytes(workload)


def test_shard_has_uneven_tensors_of_mixed_dtypes() -> None:
    arrays = Workload(SETTINGS, 0, 1).state.values()
    assert sum(array.nbytes for array in arrays) == 1_000_003
    assert len({array.dtype for array in arrays}) >= 5
    assert max(array.nbytes for array in arrays) > 100 * min(array.nbytes for array in arrays)


def test_constant_tensors_do_not_change() -> None:
    settings = msgspec.structs.replace(SETTINGS, tensor_sizes=(16, 16, 16), constant_tensors=(1,))
    workload = Workload(settings, 0, 0)
    before = read_bytes(workload)
    workload.apply_update(workload.state, workload.compute_mean_gradients([1]), 1)
    assert list(read_bytes(workload) == before) == [False] * 8 + [True] * 8 + [False] * 8
    for indexes in [(3,), (-1,), (0, 1, 2)]:
        with pytest.raises(ConfigurationError, match="constant_tensors"):
            msgspec.structs.replace(settings, constant_tensors=indexes)


@pytest.mark.parametrize("tensor_sizes", [(), (2, 14, 65536, 9_000_002)])
def test_every_byte_changes_and_stays_finite(tensor_sizes: tuple[int, ...]) -> None:
    workload = Workload(msgspec.structs.replace(SETTINGS, tensor_sizes=tensor_sizes), 0, 0)
    for step in range(1, 4):
        before = read_bytes(workload)
        workload.apply_update(workload.state, workload.compute_mean_gradients([step]), step)
        assert (read_bytes(workload) != before).all()
    assert all(np.isfinite(array).all() for array in workload.state.values())


def test_mean_is_exact_in_any_summation_order() -> None:
    workload = Workload(SETTINGS, 0, 0)
    gradients = [compute_gradient(workload, index) for index in range(299)]
    expected = workload.compute_mean_gradients(range(299))[GRADIENT_NAME]
    for ordered in (gradients, gradients[::-1]):
        assert np.array_equal(np.divide(np.add.reduce(ordered), 299), expected)


def test_wrong_contributions_change_the_state() -> None:
    first, second, third = (compute_gradient(Workload(SETTINGS, 0, 0), i) for i in range(3))
    correct = (first + second) / 2
    one_wrong_element = np.append(correct[:-1], correct[-1:] + 1)
    wrong = [first, first / 2, (first + 2 * second) / 2, (first + third) / 2, one_wrong_element]
    assert not any(np.array_equal(apply_gradient(correct), apply_gradient(g)) for g in wrong)


def test_gradient_depends_on_rank_and_on_every_tensor() -> None:
    workload = Workload(SETTINGS, 0, 0)
    original = compute_gradient(workload, 7)
    assert not np.array_equal(original, compute_gradient(Workload(SETTINGS, 0, 1), 7))
    for array in workload.state.values():
        last_page = array.reshape(-1).view(np.uint8)[-4096:]
        last_page ^= 1
        assert not np.array_equal(original, compute_gradient(workload, 7))
        last_page ^= 1


@pytest.mark.parametrize("is_distinct", [False, True])
def test_initial_states_differ_only_on_request(is_distinct: bool) -> None:
    settings = msgspec.structs.replace(SETTINGS, distinct_initial_states=is_distinct)
    first, second = (read_bytes(Workload(settings, group, 0)) for group in range(2))
    assert np.array_equal(first, second) is not is_distinct


@pytest.mark.parametrize(
    "fields",
    [
        {"state_bytes": 3},
        {"gradient_bytes": 0},
        {"compute_seconds": float("nan")},
        {"compute_jitter": 2},
        {"tensor_sizes": [0]},
        {"unknown_field": 1},
    ],
)
def test_invalid_settings_are_named(fields: dict[str, object]) -> None:
    with pytest.raises(msgspec.ValidationError, match=next(iter(fields))):
        msgspec.convert(fields, WorkloadSettings)


def test_workload_files_of_all_machines_must_agree(tmp_path: Path) -> None:
    assert read_workload_file(tmp_path) is None
    write_workload_file(tmp_path / "first", SETTINGS)
    assert read_workload_file(tmp_path) == SETTINGS
    write_workload_file(tmp_path / "second", WorkloadSettings())
    with pytest.raises(ConfigurationError, match="differ"):
        read_workload_file(tmp_path)


def test_gradient_in_parts_gives_the_same_update() -> None:
    workload = Workload(msgspec.structs.replace(SETTINGS, gradient_tensor_count=3), 0, 0)
    parts: dict[str, Array] = {}
    rest = workload.compute_gradients(Step(1, 7, False, 1, 0), parts.update)
    assert (len(parts), len(rest)) == (2, 1)
    workload.apply_update(workload.state, parts | rest, 1)
    expected = apply_gradient(compute_gradient(Workload(SETTINGS, 0, 0), 7))
    assert np.array_equal(read_bytes(workload), expected)
