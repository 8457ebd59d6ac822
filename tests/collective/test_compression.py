"""All-reduces of quantized gradients under the default plans."""

import os
import random
from contextlib import closing

import numpy as np
import pytest
from collective.cluster import Cluster, wait_until
from jobs.support import TIMEOUT_SECONDS

from epochfence.collective import Tuning
from epochfence.collective.reduction import InputProgress, Segment
from epochfence.collective.topology import get_plan
from epochfence.state.memory import get_thread_limit
from epochfence.state.quantization import QUANTIZED_ENCODINGS, UNIT_LENGTH

ENCODING = QUANTIZED_ENCODINGS["int4"]
MAX_ERROR = 0.19
"""One quantization has an error of 0.105. Three have 0.18, and four would have 0.21."""


@pytest.fixture(autouse=True)
def use_one_cpu():
    """Dozens of members share this interpreter, and handing its lock between CPUs is slow."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {sorted(cpus)[os.getpid() % len(cpus)]})
    yield
    os.sched_setaffinity(0, cpus)
    get_thread_limit.cache_clear()


def measure_error(group_count, unit_count):
    values = np.random.default_rng(0).standard_normal((group_count, unit_count * UNIT_LENGTH), "f4")
    inputs, outputs = np.zeros((2, group_count, unit_count), ENCODING.output_dtype)
    groups, futures = frozenset(range(group_count)), []
    with closing(Cluster(groups)) as cluster:
        cluster.set_epoch(1)
        for group, member in cluster.members.items():
            ENCODING.encode_values(values[group], inputs[group], 1)
            segments = [Segment(ENCODING, inputs[group], outputs[group])]
            futures.append(member.start_reduce(1, 0, segments, groups, "layout"))
        for future in futures:
            future.result(TIMEOUT_SECONDS)
    assert len({output.tobytes() for output in outputs}) == 1
    expected = values.mean(0)
    ENCODING.decode_values(mean := np.empty_like(expected), outputs[0], 1)
    return np.linalg.norm(mean - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("unit_count", [257, 4099])
@pytest.mark.parametrize("group_count", [17, 37])
def test_error_does_not_grow_with_the_group_count(group_count, unit_count):
    assert 0.16 < measure_error(group_count, unit_count) < MAX_ERROR


def test_tensor_is_reduced_before_the_next_is_ready():
    unit_count, groups, futures = (1 << 17) // UNIT_LENGTH, frozenset(range(8)), []
    inputs, outputs = np.zeros((2, len(groups), 2 * unit_count), ENCODING.output_dtype)
    with closing(Cluster(groups)) as cluster:
        cluster.set_epoch(1)
        for group, member in cluster.members.items():
            segment = Segment(ENCODING, inputs[group], outputs[group], [unit_count, 2 * unit_count])
            progress = InputProgress([(0, unit_count, 2 * unit_count)])
            futures.append(member.start_reduce(1, 0, [segment], groups, "layout", progress))
        wait_until(lambda: sum(span.element_count for span in member.finished_spans) == unit_count)
        assert not any(future.done() for future in futures)


def count_sums_per_element(plan):
    spans = [stage.sum_span for stage in plan.stages if stage.sum_span]
    return max((sum(span.start in other for other in spans) for span in spans), default=0)


@pytest.mark.parametrize("unit_count", [257, 1 << 17])
@pytest.mark.parametrize("group_count", [2, 16, 17, 30, 100, 256, 2048])
def test_default_plan_sums_at_most_at_two_levels(group_count, unit_count):
    generator = random.Random(group_count)
    topology = Tuning().select_topology(group_count, unit_count * ENCODING.output_dtype.itemsize)
    for id_count in (group_count, group_count + 1, 2 * group_count):
        groups = tuple(sorted(generator.sample(range(id_count), group_count)))
        plans = (
            get_plan(topology, groups, group, frozenset(groups), unit_count, ENCODING)
            for group in groups[:: 1 + group_count // 50]
        )
        assert max(map(count_sums_per_element, plans)) == (1 if group_count <= 16 else 2)
