"""Streams with `state_dict` give each batch fixed items, and a joiner resumes them from cursors."""

import random
from functools import partial
from itertools import islice

import datasets
import numpy as np
import pytest
import torch
from torch.utils.data import IterableDataset
from torch_adapter.test_loader import create_loader
from torch_adapter.test_replica import cluster as cluster
from torch_adapter.test_stream_verification import create_replica
from torchdata.stateful_dataloader import StatefulDataLoader

import epochfence
from epochfence import ConfigurationError
from epochfence.streams import table
from epochfence.streams.items import ItemHandler


class CountingStream(IterableDataset):
    """Item `n` of pass `e` is `offset + 10**6 * e + n * count + index`."""

    read_count = offset = 0

    def __init__(self, index=0, count=1, length=10_000):
        self.index, self.count, self.length = index, count, length
        self.position = self.epoch = 0

    def set_epoch(self, epoch):
        self.position, self.epoch = 0, epoch

    def __iter__(self):
        while self.position < self.length:
            CountingStream.read_count += 1
            self.position += 1
            yield self.offset + 10**6 * self.epoch + (self.position - 1) * self.count + self.index

    def state_dict(self):
        return {"position": self.position}

    def load_state_dict(self, state):
        self.position = state["position"]


def create_table_stream(index=0, count=1):
    stream = datasets.Dataset.from_dict({"id": range(240)}).to_iterable_dataset(12)
    return stream.shard(count, index)


def list_ids(rows):
    return torch.tensor([row["id"] for row in rows])


def train_steps(dataset, *final_steps, override_inputs=None, **options):
    """Return the items by step, and how many were read for the first step."""
    items, first_read_count = {}, None
    with create_replica(override_inputs=override_inputs, warmup_check=False) as replica:
        loader = replica.create_loader(dataset, 2, **options)
        CountingStream.read_count = 0
        for final_step in final_steps:
            for step, batch in replica.iter_batches(loader, final_step):
                items[step.index] = batch.tolist()
                first_read_count = first_read_count or CountingStream.read_count
                replica.submit_gradients()
    return items, first_read_count


@pytest.mark.parametrize("worker_count", [0, 2])
def test_batch_is_an_entry_of_its_stream_in_any_order(worker_count):
    create_stream = partial(CountingStream, length=45)
    loader = create_loader(create_stream, 2, stream_count=3, num_workers=worker_count)
    indexes = random.Random(0).sample(range(200), 200)
    for position, index in enumerate(indexes):
        entry, stream = divmod(index, 3)
        passes = (divmod(2 * entry + offset, 45) for offset in range(2))
        expected = [10**6 * epoch + 3 * item + stream for epoch, item in passes]
        assert loader.load_batch(index, indexes[position + 1 :][:4]).tolist() == expected


def test_shuffle_window_permutes_each_window_alike_in_every_process():
    loaders = [create_loader(CountingStream, 4, stream_count=2, shuffle_window=20) for _ in "ab"]
    batches = [loaders[0].load_batch(index).tolist() for index in range(200)]
    assert [loaders[1].load_batch(i).tolist() for i in reversed(range(200))] == batches[::-1]
    window = [item for batch in batches[10:20:2] for item in batch]
    assert window != sorted(window) == list(range(40, 80, 2))


@pytest.mark.parametrize(
    ("dataset", "options"),
    [(CountingStream, {"stream_count": 3}), (CountingStream(length=301), {})],
)
def test_first_load_of_a_resume_is_independent_of_the_step(cluster, dataset, options):
    expected = create_loader(dataset, 2, **options)
    for final_step in (100, 400):
        train_steps(dataset, final_step, **options)
        items, read_count = train_steps(dataset, final_step + 5, **options)
        assert read_count <= 2 * 17
        assert items == {index: expected.load_batch(index - 1).tolist() for index in items} != {}


def test_loop_reads_a_changing_stream_again_only_from_its_last_cursor(cluster):
    train_steps(CountingStream(), *range(5, 101, 5))
    assert CountingStream.read_count <= 200 + 19 * 2 * 16


def test_resume_on_changed_streams_needs_an_override(cluster, monkeypatch):
    class ChangedStream(CountingStream):
        def __iter__(self):
            return (item if item < 100 else -item for item in super().__iter__())

    train_steps(CountingStream, 70, stream_count=1)
    with pytest.raises(ConfigurationError, match="other items in its batch 64"):
        train_steps(ChangedStream, 71, stream_count=1)
    items, _ = train_steps(ChangedStream, 71, stream_count=1, override_inputs="sample_order")
    assert items == {71: [-140, -141]}


@pytest.mark.parametrize("first_lossy_position", [10, 100])
def test_lossy_resume_is_refused_or_replaced_by_a_read_from_the_start(
    cluster, first_lossy_position
):
    class LossyStream(CountingStream):
        def load_state_dict(self, state):
            self.position = state["position"] + (state["position"] > first_lossy_position)

    if first_lossy_position == 10:
        with pytest.raises(ConfigurationError, match="other items after load_state_dict"):
            train_steps(LossyStream, 70, stream_count=1)
    else:
        train_steps(LossyStream, 70, stream_count=1)
        assert train_steps(LossyStream, 71, stream_count=1)[0] == {71: [140, 141]}


@pytest.mark.parametrize("stream_count", [None, 3])
def test_hugging_face_stream_has_each_row_once_per_pass(cluster, stream_count):
    dataset = create_table_stream if stream_count else create_table_stream()
    items = {}
    for final_step in (70, 190, 240):
        items |= train_steps(dataset, final_step, stream_count=stream_count, collate_fn=list_ids)[0]
    for steps in (range(1, 121), range(121, 241)):
        assert sorted(item for index in steps for item in items[index]) == list(range(240))


def test_shuffle_buffer_is_refused_or_read_from_its_start(caplog):
    def create_stream(index=0, count=1):
        return create_table_stream(index, count).shuffle(0, buffer_size=50)

    with pytest.raises(ConfigurationError, match="shuffle_window="):
        create_loader(create_stream, 2, stream_count=2)
    loader = create_loader(create_stream(), 2, collate_fn=list_ids)
    assert "cannot be resumed" in caplog.text
    assert loader.load_batch(50).equal(list_ids(islice(create_stream(), 100, 102)))


def test_stateful_data_loader_is_a_stream_or_a_data_loader(cluster):
    def create_stream(index, count):
        return StatefulDataLoader(CountingStream(index, count), batch_size=2)

    with create_replica() as replica:
        loader = replica.create_loader(create_stream, None, stream_count=2)
        for index in (0, 75, 70, 41):
            first = 4 * (index // 2) + index % 2
            assert loader.load_batch(index).tolist() == [first, first + 2]
        loader = replica.create_loader(StatefulDataLoader(range(12), 4, shuffle=True))
        assert loader.source is None and loader.order.shuffle
        loader = replica.create_loader(create_stream(0, 1))
        assert loader.cursors and loader.load_batch(40).tolist() == [80, 81]


@pytest.mark.parametrize(
    ("dataset", "options", "message"),
    [
        (CountingStream, {}, "stream_count=None"),
        (CountingStream, {"stream_count": 2, "shuffle_window": -1}, "shuffle_window=-1"),
        (CountingStream, {"stream_count": 5000}, "use fewer streams"),
        (CountingStream(), {"stream_count": 2}, "need a function create_stream"),
        (lambda *_: range(9), {"stream_count": 2}, "returned a range"),
        (partial(CountingStream, length=0), {"stream_count": 2}, "is empty"),
    ],
)
def test_invalid_streams_are_refused(dataset, options, message):
    with pytest.raises(ConfigurationError, match=message):
        create_loader(dataset, 2, **options)


def test_no_cursor_follows_an_unconsumed_batch():
    loader = create_loader(CountingStream, 1, stream_count=1)
    loader.load_batch(32)
    for first_pending, expected_count in ((31, 0), (33, 1)):
        slots, memory = table.create_empty_slots(), np.zeros(1000, np.uint8)
        loader.cursors.write_offers(slots, [32], lambda index=first_pending: index)
        table.apply_cursors(memory, slots)
        assert len(table.read_table(memory)) == expected_count


def test_oldest_cursor_wins_a_slot_whole_and_a_full_table_drops_the_oldest():
    memory = np.zeros(1000, np.uint8)
    for index in range(5):
        first, second = table.create_empty_slots(), table.create_empty_slots()
        winner = table.CursorRecord(1, index, 16, 0, 0, b"\0" * 300)
        table.write_slot(first, winner, range(4), age=32)
        table.write_slot(
            second, table.CursorRecord(1, 9, 16, 0, 0, b"\xff" * 400), range(4), age=16
        )
        table.apply_cursors(memory, np.array(list(map(max, first, second)), first.dtype))
        assert table.read_table(memory)[1, index] == winner
    assert list(table.read_table(memory)) == [(1, 2), (1, 3), (1, 4)]


def test_numpy_loader_resumes_from_its_cursors(cluster):
    def train_until(final_step):
        loader = epochfence.StreamLoader(CountingStream, 2, stream_count=3)
        CountingStream.read_count = 0

        def apply_update(state, gradients, step_index):
            loader.apply_cursors(gradients["cursors"])

        with epochfence.Replica(
            {"cursors": loader.cursors}, apply_update, stage="first"
        ) as replica:
            for step in replica.iter_steps(final_step):
                items = loader.load_batch(step.batch_index)
                replica.submit_gradients({"cursors": loader.pack_cursors(replica, step)})
        return items

    train_until(300)
    assert train_until(301) == [600, 603]
    assert CountingStream.read_count <= 2 * 19


@pytest.mark.parametrize(("stream_count", "is_logged"), [(12, False), (16, True)])
def test_more_than_two_reads_per_item_are_logged(caplog, stream_count, is_logged):
    """The process has the first 4 of 12 batches per step."""
    loader = epochfence.StreamLoader(CountingStream, 2, stream_count=stream_count)
    for step_index in range(200):
        for offset in range(4):
            loader.load_batch(12 * step_index + offset)
    assert ("for each that it uses" in caplog.text) == is_logged


def test_numpy_loader_compares_tensors_by_value():
    def create_stream(index, count):
        return StatefulDataLoader(CountingStream(index, count), batch_size=2)

    loader = epochfence.StreamLoader(create_stream, 1, stream_count=2)
    assert [loader.load_batch(index)[0].tolist() for index in (80, 70)] == [[160, 162], [140, 142]]
    compute_digest = ItemHandler().compute_digest
    assert compute_digest([torch.zeros(2)]) != compute_digest([torch.ones(2)])


@pytest.mark.parametrize("second_slot", [range(8), range(4), range(4, 8)])
@pytest.mark.parametrize("second_age", [16, 17])
def test_cursors_of_two_loaders_are_not_spliced(second_slot, second_age):
    first, second = (
        table.CursorRecord(key, 0, 16, 0, 0, random.Random(key).randbytes(size))
        for key, size in ((1, 900), (2, 400))
    )
    slots, memory = table.create_empty_slots(), np.zeros(4096, np.uint8)
    table.write_slot(slots, first, range(8), 16)
    table.write_slot(slots, second, second_slot, second_age)
    table.apply_cursors(memory, slots)
    assert set(table.read_table(memory).values()) <= {first, second}
    assert second_age == 16 or second in table.read_table(memory).values()
