"""The choice of the groups that own no slice, and the plans without their slices."""

import random
from collections import Counter

import numpy as np
import pytest

from epochfence.collective import input_meter
from epochfence.collective.frames import Kind
from epochfence.collective.input_meter import InputMeter, InputRate
from epochfence.collective.send_queue import Payload, Priority, SendQueue
from epochfence.collective.slow_links import (
    RECOVERY_SAMPLE_COUNT,
    SLOW_SAMPLE_COUNT,
    LinkReport,
    SlowLinks,
    select_slow_groups,
)
from epochfence.collective.topology import Tuning, count_variants, get_plan
from epochfence.state.encodings import Encoding

ENCODING = Encoding(*[np.dtype(np.float32)] * 3)


def create_reports(group_count, costs, typical_cost=1.0, busy_fraction=1.0):
    return {g: LinkReport(costs.get(g, typical_cost), busy_fraction) for g in range(group_count)}


@pytest.mark.parametrize(
    ("reports", "current", "expected"),
    [
        pytest.param(create_reports(36, {5: 2, 20: 4}), (), {5, 20}, id="slow"),
        pytest.param(create_reports(36, {5: 1.25}), (), set(), id="below-entry"),
        pytest.param(create_reports(36, {5: 1.25}), (5,), {5}, id="above-exit"),
        pytest.param(create_reports(36, {5: 1.05, 20: 2}), (5, 20), {20}, id="recovered"),
        pytest.param(create_reports(36, {5: 0}), (5,), set(), id="unmeasured"),
        pytest.param(create_reports(36, {5: 2}, 0), (), set(), id="others-unmeasured"),
        pytest.param(create_reports(36, {5: 0.2}, 0.01), (), set(), id="short"),
        pytest.param(create_reports(36, {5: 2}, busy_fraction=0.3), (), set(), id="mostly-idle"),
        pytest.param(create_reports(36, dict.fromkeys(range(5), 2)), (), set(), id="slow-row"),
        pytest.param(
            create_reports(36, dict.fromkeys([*range(6), 20], 2)), (), set(), id="no-gain"
        ),
    ],
)
def test_selection(reports, current, expected):
    assert select_slow_groups(reports, frozenset(current), 2) == expected


def run_steps(members, costs_by_step):
    """Return the slow groups of each step. `costs_by_step` are measured during that step."""
    history = []
    for step, costs in enumerate(costs_by_step, 1):
        key = (1, 0, step, 0)
        (slow_groups,) = {member.get_slow_groups(key) for member in members}
        reports = {g: m.get_own_report(is_slow=g in slow_groups) for g, m in enumerate(members)}
        for group, member in enumerate(members):
            member.record_own_rates([InputRate(costs.get(group, 1.0), 1.0)], 1)
            member.record_reports(key, reports, 1)
        history.append(slow_groups)
    return history


def test_link_loses_its_slice_and_gets_it_back():
    history = run_steps(list(map(SlowLinks, range(8))), [{3: 2}] * 10 + [{}] * 10)
    slow_steps = [index for index, groups in enumerate(history) if groups == {3}]
    assert slow_steps == list(range(SLOW_SAMPLE_COUNT + 1, 10 + RECOVERY_SAMPLE_COUNT + 1))


def test_noise_and_single_slow_steps_change_nothing():
    generator = random.Random(0)
    noise = [{g: generator.uniform(0.9, 1.1) for g in range(8)} for _ in range(200)]
    costs = [each | {step % 8: 5} for step, each in enumerate(noise)]
    assert not any(run_steps(list(map(SlowLinks, range(8))), costs))


def test_link_that_alternates_keeps_no_slice():
    history = run_steps(list(map(SlowLinks, range(8))), ([{3: 2}] * 3 + [{}] * 3) * 5)
    assert all(groups == {3} for groups in history[SLOW_SAMPLE_COUNT + 1 :])


@pytest.mark.parametrize(
    ("key", "is_used"),
    [
        ((1, 4, 8, 0), True),
        ((1, 4, 7, 1), False),
        ((1, 5, 7, 0), False),
        ((1, 5, 8, 0), True),
        ((1, 6, 8, 0), False),
        ((2, 0, 8, 0), True),
        ((2, 1, 8, 0), False),
    ],
)
def test_selection_applies_to_later_steps_until_retries_fail(key, is_used):
    member = SlowLinks(0)
    member.record_reports((1, 4, 7, 0), create_reports(8, {3: 2}), 1)
    assert member.get_slow_groups(key) == ({3} if is_used else set())


@pytest.mark.parametrize(
    ("reports", "due_steps"),
    [
        (create_reports(8, {}, 0), range(2, 17)),
        (create_reports(8, {3: 2}), range(2, 17)),
        (create_reports(8, {3: 0.2}, 0.01), [4, 8, 12, 16]),
        (create_reports(8, {3: 1.2}), [4, 8, 12, 16]),
    ],
)
def test_fast_or_equal_links_exchange_fewer_reports(reports, due_steps):
    member = SlowLinks(0)
    member.record_reports((1, 0, 1, 0), reports, 1)
    assert [s for s in range(2, 17) if member.is_report_due((1, 0, s, 0))] == list(due_steps)


def test_meter_ignores_a_slow_peer_and_the_time_before_a_peer_reads(monkeypatch):
    """Peers 0 to 2 get inputs, and peer 3 other frames. A socket is its pair of counters."""
    monkeypatch.setattr(input_meter, "read_busy_seconds", lambda counters: counters[0])
    monkeypatch.setattr(input_meter, "_read_acknowledged_bytes", lambda counters: counters[1])
    meter = InputMeter(dict.fromkeys(range(3), 1000))
    for peer in range(4):
        meter.start_flow(peer, dict.fromkeys(range(4), (50, 100)))
    meter.sample_flows({0: (52, 1100), 1: (52, 1100), 2: (52, 200), 3: (52, 1100)})
    rate = meter.measure_rate(dict.fromkeys(range(4), (90, 2100)))
    assert rate.seconds_per_byte == 2 / 4000


def test_results_for_one_peer_overtake_the_inputs_for_another():
    queue = SendQueue([1, 2], (), is_ordered_per_peer=True)
    frames = [(1, Priority.FIRST_COPY), (2, Priority.FURTHER_COPY), *[(1, Priority.INPUT)] * 2]
    for peer, priority in frames:
        queue.add_frame(peer, Payload(Kind.RESULT, 0, priority, memoryview(b"0")), priority)
    while queue.release_frames():
        pass
    assert [(peer, payload.start) for peer, payload in queue.outbox] == [frames[2], frames[1]]


def count_frames(groups, contributors, slow_groups, slice_groups=(), variant=0, length=10_007):
    """Return the sent frames, after checking that each has a receiver and a connection."""
    tuning, sent, received = Tuning(), Counter(), Counter()
    byte_count = 1 << 30 if slow_groups else 0
    topology = tuning.select_topology(len(slice_groups or groups), byte_count)
    variant %= count_variants(topology, groups, slice_groups, slow_groups)
    for group in groups:
        shape = (length, ENCODING, slice_groups, variant, (), slow_groups)
        plan = get_plan(topology, groups, group, contributors, *shape)
        neighbors = tuning.find_neighbors(groups, group, slice_groups, (), slow_groups)
        assert plan.send_counts.keys() | plan.receive_counts.keys() <= neighbors
        for stage in plan.stages:
            sent.update((group, *hop) for hop in stage.sends)
            received.update((hop.peer, group, *hop[1:]) for hop in stage.receives)
    assert sent == received
    return sent


@pytest.mark.parametrize(("group_count", "max_load"), [(8, 1.86), (32, 2.13), (256, 2.07)])
def test_slow_group_sends_and_receives_one_gradient(group_count, max_load):
    groups, length = tuple(range(group_count)), 100_000
    slow_groups = frozenset(groups[5::17])
    sent_counts, received_counts = Counter(), Counter()
    frames = count_frames(groups, frozenset(groups), slow_groups, length=length)
    for sender, receiver, _, span, _ in frames:
        sent_counts[sender] += len(span)
        received_counts[receiver] += len(span)
    for counts in (sent_counts, received_counts):
        assert {counts[group] for group in slow_groups} == {length}
        assert max(counts.values()) < max_load * length


@pytest.mark.parametrize("seed", range(24))
def test_plans_of_any_slow_absent_and_admitted_groups_match(seed):
    generator = random.Random(seed)
    group_count = generator.choice([5, 16, 17, 23, 40, 130])
    previous = tuple(sorted(generator.sample(range(group_count + 2), group_count)))
    survivors = generator.sample(previous, generator.randint(group_count * 3 // 4, group_count))
    groups = tuple(sorted([*survivors, *range(200, 200 + seed % 3)]))
    slow_groups = frozenset(generator.sample(previous, generator.randint(1, group_count)))
    contributors = frozenset(generator.sample(survivors, generator.randint(1, len(survivors))))
    for slice_groups in ((), previous):
        count_frames(groups, contributors, slow_groups, slice_groups, seed)
        count_frames(groups, contributors, frozenset(), slice_groups)  # The link reports.
