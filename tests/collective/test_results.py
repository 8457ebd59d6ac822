"""Fault-free operations against NumPy."""

import random
from collections.abc import Sequence
from contextlib import closing

import ml_dtypes
import numpy as np
import pytest
from collective.cluster import Cluster, Round, create_segments, wait_until
from jobs.support import TIMEOUT_SECONDS

from epochfence.collective import CollectiveError, Topology, Tuning
from epochfence.collective.reduction import InputProgress, Segment
from epochfence.collective.topology import MIN_THREE_LANE_BYTES
from epochfence.state.encodings import Encoding

SIZES = [(), (0,), (1,), (3, 2), (0, 7), (1000,), (20_011, 5003)]


@pytest.mark.parametrize("topology", Topology)
@pytest.mark.parametrize("group_count", [1, 2, 3, 5, 8, 11])
def test_topology_computes_mean(topology: Topology, group_count: int) -> None:
    generator = random.Random(group_count)
    groups = generator.sample(range(100), group_count)
    tuning = Tuning(topology, 2, frame_bytes=2048, window_blocks=2, min_lane_bytes=2000)
    with closing(Cluster(groups, tuning)) as cluster:
        cluster.set_epoch(1)
        step = 0
        for sizes in SIZES:
            for count in (group_count, 1, generator.randint(1, group_count)):
                step += 1
                arrays = Round(groups, sizes, generator.sample(groups, count), seed=step)
                cluster.start_round(arrays, step).check_results()
        assert sum(member.rejected_count for member in cluster.members.values()) == 0


@pytest.mark.parametrize("topology", Topology)
def test_finished_spans_cover_each_element_once(topology: Topology) -> None:
    groups, sizes = range(7), (20_011, 5003)
    tuning = Tuning(topology, 2, frame_bytes=2048, window_blocks=2, min_lane_bytes=2000)
    with closing(Cluster(groups, tuning)) as cluster:
        cluster.set_epoch(1)
        for step in range(2):
            cluster.start_round(Round(groups, sizes, groups[::2]), step).check_results()
        for member in cluster.members.values():
            counts = [np.zeros(size, int) for size in sizes]
            for output_index, start, count, _ in member.finished_spans:
                counts[output_index][start : start + count] += 1
            assert (np.concatenate(counts) == 1).all()


@pytest.mark.parametrize("group_count", [1, 2, 8, 17, 37])
def test_default_tuning_computes_mean(group_count: int) -> None:
    groups = range(group_count)
    with closing(Cluster(groups)) as cluster:
        cluster.set_epoch(1)
        for step, sizes in enumerate([*SIZES, (12_000_001 // group_count, 3)]):
            cluster.start_round(Round(groups, sizes, groups[::2]), step).check_results()


@pytest.mark.parametrize("topology", Topology)
def test_outputs_are_reproducible_and_inputs_unchanged(topology: Topology) -> None:
    generator = np.random.default_rng(1)
    arrays = Round(range(6), (50_000,))
    for inputs in arrays.inputs.values():
        inputs[0][:] = generator.standard_normal(50_000)
    originals = np.array([inputs[0] for inputs in arrays.inputs.values()])
    results = set()
    with closing(Cluster(range(6), Tuning(topology, frame_bytes=8192))) as cluster:
        cluster.set_epoch(1)
        for attempt in range(3):
            cluster.start_round(arrays, 0, attempt, generator.permutation(6).tolist())
            for group, future in arrays.futures.items():
                future.result(TIMEOUT_SECONDS)
                results.add(arrays.outputs[group][0].tobytes())
    assert len(results) == 1
    np.testing.assert_allclose(arrays.outputs[0][0], originals.mean(axis=0), atol=1e-6)
    np.testing.assert_array_equal([inputs[0] for inputs in arrays.inputs.values()], originals)


@pytest.mark.parametrize(
    ("sizes", "layout_digest"), [((10,), "other"), ((3_000_000,), "layout"), ((), "layout")]
)
def test_layout_mismatch_fails(sizes: tuple[int, ...], layout_digest: str) -> None:
    with closing(Cluster(range(2))) as cluster:
        cluster.set_epoch(1)
        arrays = cluster.start_round(Round(range(2), (10,)), 0, groups=[0])
        cluster.start_round(Round(range(2), sizes), 0, groups=[1], layout_digest=layout_digest)
        with pytest.raises(CollectiveError, match="gradient layout") as raised:
            arrays.futures[0].result(TIMEOUT_SECONDS)
        assert raised.value.peers == (1,)


def test_invalid_arguments_are_refused() -> None:
    array, alone = np.zeros(4, np.float32), frozenset([0])
    with closing(Cluster([0])) as cluster:
        cluster.set_epoch(1)
        member = cluster.members[0]
        for inputs, contributors, message in [
            ([array.copy()], frozenset([1]), "subset"),
            (None, alone, "is a contributor"),
            ([array.astype(np.float64)], alone, "must be a contiguous"),
            ([array], alone, "overlap"),
        ]:
            with pytest.raises(ValueError, match=message):
                member.start_reduce(0, 0, create_segments(inputs, [array]), contributors, "")
        cluster.start_round(Round([0], (4,)), 0).check_results()
        with pytest.raises(CollectiveError, match="do not follow"):
            cluster.start_round(Round([0], (4,)), 0).check_results()


def test_default_tuning_across_payloads_that_use_one_to_three_lanes() -> None:
    sizes = [1000, MIN_THREE_LANE_BYTES // 4 + 5, 1 << 21, MIN_THREE_LANE_BYTES // 4]
    assert [Tuning().count_active_lanes(3, 4 * size) for size in sizes] == [1, 3, 2, 3]
    with closing(Cluster(range(3))) as cluster:
        cluster.set_epoch(1)
        for step, size in enumerate(sizes):
            cluster.start_round(Round(range(3), (size, 3), seed=step), step).check_results()


@pytest.mark.parametrize("restarted_group", [0, 2])
def test_further_lanes_connect_for_the_first_large_payload(restarted_group, monkeypatch) -> None:
    monkeypatch.setattr("epochfence.collective.topology.FURTHER_LANE_BYTES", 1 << 20)
    lane_count, large_size = 6, 3 << 20

    def count_connections() -> int:
        return sum(accepted.fileno() >= 0 for accepted in cluster.accepted)

    with closing(Cluster(range(3))) as cluster:
        cluster.set_epoch(1)
        cluster.start_round(Round(range(3), (1000,)), 0).check_results()
        wait_until(lambda: count_connections() == 3 * 3)
        cluster.start_round(Round(range(3), (large_size,)), 1).check_results()
        assert count_connections() == 3 * lane_count
        cluster.restart_member(restarted_group)
        cluster.set_epoch(2, {0, 1, 2} - {restarted_group})
        cluster.set_epoch(3)
        for step, size in enumerate((large_size, 1000, large_size), 2):
            cluster.start_round(Round(range(3), (size,), seed=step), step).check_results()
        wait_until(lambda: count_connections() == 3 * lane_count)


@pytest.mark.parametrize("topology", Topology)
@pytest.mark.parametrize("mean_dtype", [np.float32, ml_dtypes.bfloat16])
def test_half_precision_inputs_that_become_ready_in_any_order(topology, mean_dtype) -> None:
    groups, contributors, size = range(7), frozenset([0, 1, 3, 6]), 20_000
    encoding = Encoding(*map(np.dtype, (ml_dtypes.bfloat16, np.float32, mean_dtype)))
    generator = np.random.default_rng(0)
    inputs = {
        g: generator.integers(256, size=size).astype(ml_dtypes.bfloat16) for g in contributors
    }
    outputs = {group: np.empty(size, mean_dtype) for group in groups}
    progress = {group: InputProgress() for group in contributors}
    tuning = Tuning(topology, 2, frame_bytes=512, window_blocks=1, min_lane_bytes=2000)
    with closing(Cluster(groups, tuning)) as cluster:
        cluster.set_epoch(1)
        futures = []
        for group, member in cluster.members.items():
            segment = Segment(encoding, inputs.get(group), outputs[group], range(0, size, 500))
            futures.append(
                member.start_reduce(1, 0, [segment], contributors, "", progress.get(group))
            )
        for ready in progress.values():
            for start in generator.permutation(range(0, size, 500)).tolist():
                ready.add_ranges([(0, start, start + 500)])
        for future in futures:
            future.result(60)
    expected = np.mean([array.astype(np.float32) for array in inputs.values()], axis=0)
    assert {output.tobytes() for output in outputs.values()} == {
        expected.astype(mean_dtype).tobytes()
    }


@pytest.mark.parametrize("groups", [range(3), range(7), [*range(5), *range(6, 20)]], ids=len)
def test_mean_does_not_depend_on_the_position_or_the_size(groups: Sequence[int]) -> None:
    """Pipeline stages hold a shared weight at different offsets of different layouts."""
    values = np.random.default_rng(0).standard_normal((len(groups), 100))
    means = set()
    with closing(Cluster(groups)) as cluster:
        cluster.set_epoch(1)
        for step, copy_count in enumerate((1, 500)):
            arrays = Round(groups, (100 * copy_count,))
            for inputs, row in zip(arrays.inputs.values(), values, strict=True):
                inputs[0][:] = np.tile(row, copy_count)
            for future in cluster.start_round(arrays, step).futures.values():
                future.result(TIMEOUT_SECONDS)
            means |= {copy.tobytes() for copy in arrays.outputs[0][0].reshape(-1, 100)}
    assert len(means) == 1
