"""Neither the loader's seeds nor its options make stateful streams repeat or skip samples."""

from functools import partial

import numpy as np
import pytest
import torch
from jobs.known_issues import check_promise, parametrize_trigger
from torch_adapter.accumulating_worker import SampleStream
from torch_adapter.test_loader import create_loader
from torch_adapter.test_replica import cluster as cluster
from torch_adapter.test_stateful_streams import CountingStream, train_steps
from torch_adapter.test_stream_verification import create_replica

from epochfence import ConfigurationError, RefusedError, StreamLoader

SAMPLE_COUNT, STREAM_COUNT, BATCH_SIZE = 240, 4, 6
PASS_BATCH_COUNT = SAMPLE_COUNT // BATCH_SIZE


class ShuffledShard(CountingStream):
    """Shuffles all samples and keeps every `count`-th one, as a DistributedSampler does."""

    def __iter__(self):
        order = self.create_order()[self.index :: self.count]
        while self.position < len(order):
            self.position += 1
            yield int(order[self.position - 1])


class GeneratorShard(ShuffledShard):
    def __init__(self, index, count):
        super().__init__(index, count)
        self.generator = torch.Generator().manual_seed(1234)

    def create_order(self):
        return torch.randperm(SAMPLE_COUNT, generator=self.generator)


class ConstructorShard(ShuffledShard):
    def __init__(self, index, count):
        super().__init__(index, count)
        self.order = np.random.permutation(SAMPLE_COUNT)

    def create_order(self):
        return self.order


class FirstReadShard(ShuffledShard):
    seed = None

    def create_order(self):
        self.seed = self.seed or np.random.randint(1, 2**31)
        return np.random.RandomState(self.seed).permutation(SAMPLE_COUNT)

    def state_dict(self):
        return {"position": self.position, "seed": self.seed}

    def load_state_dict(self, state):
        vars(self).update(state)


@pytest.mark.parametrize(
    ("stream_type", "create"),
    [
        *((each, create_loader) for each in (GeneratorShard, ConstructorShard, FirstReadShard)),
        *((each, StreamLoader) for each in (ConstructorShard, FirstReadShard)),
    ],
)
def test_streams_that_draw_their_partition_have_each_sample_once_per_pass(stream_type, create):
    with pytest.raises(ConfigurationError, match="set the attribute has_common_seed"):
        create(stream_type, BATCH_SIZE, stream_count=STREAM_COUNT)
    loader = create(declare_seed(stream_type, True), BATCH_SIZE, stream_count=STREAM_COUNT)
    passes = [
        [int(sample) for i in range(PASS_BATCH_COUNT) for sample in loader.load_batch(start + i)]
        for start in (0, PASS_BATCH_COUNT, 2 * PASS_BATCH_COUNT)
    ]
    assert [sorted(each) for each in passes] == [list(range(SAMPLE_COUNT))] * 3
    assert passes[0] != passes[1] != passes[2]


class NoiseStream(CountingStream):
    """Yields its tag, and a number from `generator`."""

    def __init__(self, tag, seed):
        super().__init__()
        self.tag, self.generator = (
            tag,
            None if seed is None else torch.Generator().manual_seed(seed),
        )

    def __iter__(self):
        noise = None if self.generator is None else torch.rand(100, generator=self.generator)
        for position in super().__iter__():
            yield self.tag, (torch.rand(()) if noise is None else noise[position]).item()


@pytest.mark.parametrize(
    "create_stream",
    [
        lambda index, _: NoiseStream(index, seed=index),
        lambda index, _: NoiseStream(index, seed=None),
        lambda *_: NoiseStream(0, seed=0),
    ],
    ids=["own_generators", "global_generator", "equal_streams"],
)
def test_streams_keep_independent_random_numbers(create_stream):
    loader = create_loader(create_stream, 4, stream_count=3)
    numbers = [number for index in range(6) for number in loader.load_batch(index)[1][1:].tolist()]
    assert len(set(numbers)) == len(numbers)


class AugmentedShard(CountingStream):
    """Reads a fixed shard, and passes each row and its private generator to `augment`."""

    def __init__(self, augment, is_attribute, index, count):
        super().__init__(index, count)
        self._augment, self._generator = augment, torch.Generator()
        if is_attribute:
            self.generator = self._generator
        else:
            self._generator.manual_seed(int(torch.randint(1 << 31, ())))

    def __iter__(self):
        while self.position < SAMPLE_COUNT // self.count:
            self.position += 1
            yield self._augment(self.index + self.count * (self.position - 1), self._generator)

    def state_dict(self):
        return {"position": self.position, "generator": self._generator.get_state()}

    def load_state_dict(self, state):
        self.position = state["position"]
        self._generator.set_state(state["generator"])


TOKENS = torch.randint(1, 50, (SAMPLE_COUNT, 64), generator=torch.Generator().manual_seed(0))


def add_noise_to_row(row, generator):
    return row, torch.rand(2, generator=generator)


def add_noise_to_labeled_image(row, generator):
    return TOKENS[row, 0] % 10, torch.rand(8, 8, generator=generator)


def mask_tokens(row, generator):
    mask = torch.rand(64, generator=generator) > 0.15
    return {"tokens": TOKENS[row] * mask}, mask


@pytest.mark.parametrize("is_attribute", [False, True])
@pytest.mark.parametrize("augment", [add_noise_to_row, add_noise_to_labeled_image, mask_tokens])
def test_fixed_shards_draw_their_own_noise_without_a_declaration(augment, is_attribute):
    create_stream = partial(AugmentedShard, augment, is_attribute)
    loader = create_loader(create_stream, BATCH_SIZE, stream_count=STREAM_COUNT)
    noise = torch.cat([loader.load_batch(index)[1] for index in range(2 * STREAM_COUNT)])
    assert len(noise.unique(dim=0)) == len(noise)


class NumberedShard(ConstructorShard):
    """Its items look like those of `add_noise_to_row`."""

    def __iter__(self):
        return ((self.index + self.count * self.position, row) for row in super().__iter__())


def draw_row(generator):
    """As in a partition that is drawn item by item."""
    return torch.randint(SAMPLE_COUNT, (), generator=generator)


@pytest.mark.parametrize(
    "create_stream",
    [
        NumberedShard,
        partial(AugmentedShard, lambda i, g: (i % STREAM_COUNT, draw_row(g)), True),
        partial(AugmentedShard, lambda i, g: (i // STREAM_COUNT, draw_row(g) + i % 4), True),
        partial(AugmentedShard, lambda i, g: TOKENS[draw_row(g) - i % STREAM_COUNT], True),
    ],
    ids=["numbered", "tag", "position", "tokens"],
)
def test_seeded_samples_are_not_taken_for_noise(create_stream):
    with pytest.raises(ConfigurationError, match="set the attribute has_common_seed"):
        create_loader(create_stream, BATCH_SIZE, stream_count=STREAM_COUNT)


class SampledSource(CountingStream):
    """Shuffles all samples of one source, and adds noise from the global generator."""

    def __init__(self, source_index, seed=None, shard=slice(None)):
        super().__init__()
        self.offset, self.shard = source_index * SAMPLE_COUNT, shard
        self.generator = None if seed is None else torch.Generator().manual_seed(seed)
        self.order = torch.randperm(SAMPLE_COUNT)

    def __iter__(self):
        if self.generator:
            self.order = torch.randperm(SAMPLE_COUNT, generator=self.generator)
        while self.position < len(order := self.order[self.shard]):
            self.position += 1
            yield self.offset + order[self.position - 1], torch.rand(())


@pytest.mark.parametrize(
    "create_stream",
    [
        lambda *_: SampledSource(0),
        lambda index, _: SampledSource(index % 2),
        lambda index, _: declare_seed(SampledSource, False)(index % 2, seed=index // 2),
        lambda index, _: SampledSource(min(index, 2), seed=0),
    ],
    ids=["one_source", "two_sources", "seeded_sources", "last_pair"],
)
def test_streams_that_only_seeds_distinguish_have_different_samples(create_stream):
    loader = create_loader(create_stream, BATCH_SIZE, stream_count=STREAM_COUNT)
    assert len({tuple(loader.load_batch(index)[0].tolist()) for index in range(8)}) == 8


@parametrize_trigger("has_common_seed", False, None, "they look like the shards of one shuffle")
def test_streams_with_their_own_sources_and_seeds_are_admitted(has_common_seed):
    def create_stream(index, _):
        return declare_seed(SampledSource, has_common_seed)(index % 2, seed=index // 2)

    try:
        loader = create_loader(create_stream, BATCH_SIZE, stream_count=STREAM_COUNT)
    except ConfigurationError as error:
        check_promise("has_common_seed" not in str(error), error)
        raise
    assert len({tuple(loader.load_batch(index)[0].tolist()) for index in range(8)}) == 8


def test_generators_that_are_seeded_by_source_keep_each_partition():
    def create_stream(index, _):
        return source_type(index % 2, seed=index % 2, shard=slice(index // 2, None, 2))

    source_type = declare_seed(SampledSource, True)
    loader = create_loader(create_stream, BATCH_SIZE, stream_count=STREAM_COUNT)
    samples = torch.cat([loader.load_batch(index)[0] for index in range(2 * PASS_BATCH_COUNT)])
    assert sorted(samples.tolist()) == list(range(2 * SAMPLE_COUNT))


class LaterShuffledShard(ShuffledShard):
    """Reads pass 0 in order. It shuffles later ones before it takes its share."""

    def set_epoch(self, epoch):
        self.order = np.random.permutation(SAMPLE_COUNT) if epoch else np.arange(SAMPLE_COUNT)

    def create_order(self):
        return self.order


def declare_seed(stream_type, has_common_seed):
    return type(stream_type.__name__, (stream_type,), {"has_common_seed": has_common_seed})


def describe_loader(stream_type):
    loader = create_loader(stream_type, BATCH_SIZE, stream_count=STREAM_COUNT)
    batches = [loader.load_batch(PASS_BATCH_COUNT + index).tolist() for index in range(4)]
    return loader.order.source_digest, batches


@pytest.mark.parametrize(
    ("stream_type", "expected"),
    [
        (LaterShuffledShard, ("74c9288644763762", [137, 131, 54, 220])),
        (declare_seed(ConstructorShard, False), ("b7b85f6d7fde21bd", [14, 154, 189, 62])),
    ],
)
def test_streams_with_their_own_seeds_have_the_order_of_0_6_0(stream_type, expected):
    digest, batches = describe_loader(stream_type)
    assert (digest, [batch[0] for batch in batches]) == expected


def test_common_seed_changes_the_sample_order_input():
    own, common = (describe_loader(declare_seed(LaterShuffledShard, v))[0] for v in (False, True))
    assert own != common


@pytest.mark.parametrize(
    "has_common_seed",
    [True, pytest.param(None, marks=pytest.mark.xfail(strict=True, reason="docs/known-issues.md"))],
)
def test_partition_that_only_later_passes_draw_has_each_sample_once(has_common_seed):
    stream_type = declare_seed(LaterShuffledShard, has_common_seed)
    loader = create_loader(stream_type, BATCH_SIZE, stream_count=STREAM_COUNT)
    samples = torch.cat([loader.load_batch(PASS_BATCH_COUNT + i) for i in range(PASS_BATCH_COUNT)])
    assert sorted(samples.tolist()) == list(range(SAMPLE_COUNT))


def train_loaders(*loaders):
    """Each of `loaders` is a final step, a batch size and further options."""
    with create_replica() as replica:
        for final_step, batch_size, options in loaders:
            options = {"stream_count": 2, "shuffle_window": 12, **options}
            loader = replica.create_loader(CountingStream, batch_size, **options)
            for _ in replica.iter_batches(loader, final_step):
                replica.submit_gradients()


def test_resume_with_other_micro_batches_is_refused(cluster):
    train_loaders((3, 8, {}))
    with pytest.raises(RefusedError, match="micro_batch_size"):
        train_loaders((6, 4, {"micro_batch_count": 2}))
    train_loaders((6, 8, {"micro_batch_count": 1}))


@pytest.mark.parametrize(
    ("name", "batch_size", "options"),
    [
        ("micro_batch_size", 4, {"micro_batch_count": 2}),
        ("stream_count", 8, {"stream_count": 3}),
        ("shuffle_window", 8, {"shuffle_window": 24}),
    ],
)
def test_later_loader_with_another_order_is_refused(cluster, name, batch_size, options):
    with pytest.raises(ConfigurationError, match=f"previous loader of its dataset has {name}="):
        train_loaders((3, 8, {}), (6, batch_size, {**options, "allow_partial_pass": True}))


@pytest.mark.parametrize(
    "shuffle_window",
    [8, pytest.param(0, marks=pytest.mark.xfail(strict=True, reason="docs/known-issues.md"))],
)
def test_resume_that_goes_wrong_after_its_first_batch_skips_nothing(cluster, shuffle_window):
    class LateLossStream(CountingStream):
        lost_position = None

        def __iter__(self):
            return (item for item in super().__iter__() if item != self.lost_position)

        def load_state_dict(self, state):
            self.position = state["position"]
            self.lost_position = self.position + 3 if self.position > 100 else None

    options = {"stream_count": 1, "shuffle_window": shuffle_window}
    items = train_steps(LateLossStream, 70, **options)[0]
    items |= train_steps(LateLossStream, 80, **options)[0]
    assert sorted(item for batch in items.values() for item in batch) == list(range(160))


@parametrize_trigger("is_declared", True, False, "no element identifies the sample")
def test_fixed_shards_with_additive_noise_are_accepted(is_declared):
    class NoisyShard(AugmentedShard):
        def __init__(self, index, count):
            super().__init__(add_noise, True, index, count)

    def add_noise(row, generator):
        return row + 0.1 * torch.randn(8, generator=generator)

    stream_type = declare_seed(NoisyShard, False) if is_declared else NoisyShard
    try:
        create_loader(stream_type, BATCH_SIZE, stream_count=STREAM_COUNT)
    except ConfigurationError as error:
        check_promise("has_common_seed" not in str(error), error)
        raise


@pytest.mark.parametrize("stream_count", [2, 4])
def test_short_shards_with_noise_from_the_global_generator_are_accepted(stream_count):
    create_loader(declare_seed(SampleStream, None), 5, stream_count=stream_count)


@pytest.mark.parametrize("shard_length", [1, 2, 5])
def test_short_shards_of_one_shuffle_are_refused(shard_length):
    def create_stream(index, count):
        return SampledSource(0, seed=0, shard=slice(index, count * shard_length, count))

    with pytest.raises(ConfigurationError, match="set the attribute has_common_seed"):
        create_loader(create_stream, BATCH_SIZE, stream_count=STREAM_COUNT)
