"""A schedule keeps each stateful stream on at most two groups on average."""

import sys
from itertools import chain

import msgspec
import pytest
from msgspec.structs import replace

import epochfence
from epochfence.protocol.records import Schedule
from epochfence.protocol.schedule import get_batch_list, get_batch_lists
from epochfence.protocol.stream_affinity import find_stream_count
from epochfence.testing.checker import batches as checker
from epochfence.testing.checker import check_history, messages
from epochfence.testing.cluster import Cluster

PROGRAM = """
import epochfence

class Stream:
    read_count = 0
    def __init__(self, index, count):
        self.position = 0
    def __iter__(self):
        while True:
            Stream.read_count += 1
            self.position += 1
            yield self.position
    def state_dict(self):
        return self.position
    def load_state_dict(self, state):
        self.position = state

loader = epochfence.StreamLoader(Stream, 1, stream_count=7)
apply_update = lambda state, gradients, _: loader.apply_cursors(gradients["cursors"])
Stream.read_count = 0
with epochfence.Replica({"cursors": loader.cursors}, apply_update) as replica:
    for step in replica.iter_steps(70):
        loader.load_batch(step.batch_index)
        replica.submit_gradients({"cursors": loader.pack_cursors(replica, step)})
print("read_count", Stream.read_count)
"""


class Stream:
    read_count = 0

    def __init__(self, index, count):
        self.position = 0

    def __iter__(self):
        while True:
            Stream.read_count += 1
            self.position += 1
            yield self.position

    def state_dict(self):
        return self.position

    def load_state_dict(self, state):
        self.position = state


def create_schedule(group_count, batch_count, stream_count):
    """With `batch_count` 0, each group has one batch per step."""
    schedule = Schedule(contributors=tuple(range(group_count)), stream_count=stream_count)
    if batch_count:
        return replace(schedule, batch_counts=((1, batch_count),), shares=(1000,) * group_count)
    return schedule


def count_readers(schedule):
    """Return the pairs of a group and a stream in one period of `schedule`."""
    rows = (get_batch_lists(schedule, step) for step in range(1, schedule.stream_count + 1))
    lists = chain.from_iterable(row.items() for row in rows)
    return len({(group, i % schedule.stream_count) for group, indexes in lists for i in indexes})


@pytest.mark.parametrize("group_count", [2, 3, 7, 12])
def test_stream_has_at_most_two_readers_on_average(group_count):
    for stream_count in range(group_count, 30):
        fixed_counts = range(group_count, 70, 3) if stream_count >= 2 * group_count else ()
        for batch_count in (0, *fixed_counts):
            schedule = replace(
                create_schedule(group_count, batch_count, stream_count), next_index=5
            )
            assert count_readers(schedule) <= 2 * stream_count, schedule


@pytest.mark.parametrize("batch_count", [0, 3, 12, 40])
@pytest.mark.parametrize("stream_count", [1, 7, 12, 16, 57])
def test_stream_count_changes_only_the_groups_of_a_steps_batches(batch_count, stream_count):
    schedule = create_schedule(5, batch_count, stream_count)
    schedule = replace(schedule, returned=(1, 4, 5), next_index=9, skipped=((30, 33),))
    recorded = msgspec.convert(msgspec.to_builtins(schedule), messages.Schedule)
    for step in range(1, 30):
        row = get_batch_lists(schedule, step)
        expected = get_batch_lists(replace(schedule, stream_count=0), step)
        assert sorted(chain(*row.values())) == sorted(chain(*expected.values()))
        assert {g: len(row[g]) for g in row} == {g: len(expected[g]) for g in expected}
        assert all(get_batch_list(schedule, step, g) == row.get(g, ()) for g in range(6))
        assert row == checker._assign_batches([recorded], step)


@pytest.mark.parametrize("shuffle_window", [0, 40])
@pytest.mark.parametrize(
    ("group_count", "batch_count", "stream_count"), [(4, 12, 16), (11, 0, 12), (5, 56, 13)]
)
def test_loaders_read_each_item_at_most_twice(
    group_count, batch_count, stream_count, shuffle_window
):
    schedule = create_schedule(group_count, batch_count, stream_count)
    options = {"stream_count": stream_count, "shuffle_window": shuffle_window}
    loaders = [epochfence.StreamLoader(Stream, 1, **options) for _ in range(group_count)]
    Stream.read_count = used_count = step = 0
    while used_count < 200 * stream_count:
        step += 1
        for group, indexes in get_batch_lists(schedule, step).items():
            used_count += sum(len(loaders[group].load_batch(index)) for index in indexes)
    assert Stream.read_count <= 2 * used_count


def test_last_loader_with_streams_decides():
    inputs = {"stream_count": "4", "loader_10.stream_count": "6", "loader_2.stream_count": "5"}
    assert find_stream_count(inputs) == 6
    assert find_stream_count({"stream_count": "many", "my.stream_count": "3"}) == 0


def test_service_learns_the_stream_count_from_the_loader(tmp_path):
    command, options = [sys.executable, "-c", PROGRAM], {"batches_per_step": 6}
    with Cluster(tmp_path, group_count=3, command=command, service_options=options) as cluster:
        cluster.start_all()
        cluster.wait_for_exit(*(nodes := cluster.get_members(0, 1, 2)), timeout=120)
    counts = [int(node.read_log().rpartition("read_count ")[2].split()[0]) for node in nodes]
    assert 70 * 6 <= sum(counts) <= 2 * 70 * 6
    assert check_history(cluster.history_directory).list_failures() == []
