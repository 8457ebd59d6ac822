"""Known issues of PyTorch programs in a job of one group."""

import random
import sys

import numpy as np
import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from torch import nn
from torch_adapter.local_member import LocalMember
from torch_adapter.test_loader import create_loader
from torch_adapter.test_replica import cluster as cluster
from torch_adapter.test_state_dict_optimizers import GrowingState, create_objects, run_backward
from torch_adapter.test_stream_partitions import SampledSource, declare_seed

from epochfence import ConfigurationError
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica


@pytest.mark.usefixtures("cluster")
@pytest.mark.parametrize("wrapper", ["Lookahead", "OrthoGrad"])
def test_optimizer_wrapper_trains_like_a_plain_loop(wrapper):
    def create_program():
        torch.manual_seed(0)
        model = nn.Linear(8, 2)
        return model, getattr(library, wrapper)(torch.optim.AdamW(model.parameters(), 0.1))

    library, inputs = pytest.importorskip("pytorch_optimizer"), torch.arange(32.0).view(4, 8) / 32
    expected, optimizer = create_program()
    for _ in range(7):
        optimizer.zero_grad()
        expected(inputs).square().mean().backward()
        optimizer.step()
    model, optimizer = create_program()
    with Replica(model, optimizer) as replica:
        for _ in replica.iter_steps(7):
            replica.backward(model(inputs).square().mean())
            replica.submit_gradients()
    torch.testing.assert_close(model.state_dict(), expected.state_dict())


@parametrize_trigger("reserve_bytes", 1 << 18, 0, "the state's layout is fixed before step 0")
def test_optimizer_state_may_grow_after_the_second_step(reserve_bytes):
    member = LocalMember(create_objects(GrowingState, 128), optimizer_reserve_bytes=reserve_bytes)
    try:
        for _ in range(6):
            member.run_step(run_backward)
    except ConfigurationError as error:
        assert "optimizer_reserve_bytes" in str(error)
        check_promise(False, error)


def test_streams_that_differ_by_a_tag_sample_independently():
    class TaggedSource(SampledSource):
        def __init__(self, index, _):
            super().__init__(0, seed=0)
            self.tag = index

        def __iter__(self):
            return ((self.tag, sample) for sample, _ in super().__iter__())

    with pytest.raises(ConfigurationError, match="set the attribute has_common_seed"):
        create_loader(TaggedSource, 6, stream_count=4)
    loader = create_loader(declare_seed(TaggedSource, False), 6, stream_count=4)
    batches = [loader.load_batch(index) for index in range(4)]
    assert len({tags[0].item() for tags, _ in batches}) == 4
    assert len({tuple(samples.tolist()) for _, samples in batches}) == 4


@pytest.mark.usefixtures("cluster")
@pytest.mark.parametrize(
    "draw_number", [torch.rand, np.random.rand, lambda _: np.float64(random.random())]
)
def test_evaluation_leaves_the_random_numbers_of_its_step(draw_number):
    """An audit repeats the step as a warm-up, which skips the evaluation."""
    model, numbers = nn.Linear(1, 1), set()
    with Replica(model, torch.optim.SGD(model.parameters())) as replica:
        for step in replica.iter_steps(1):
            if not step.is_warmup:
                with replica.use_saved_state():
                    draw_number(1)
            numbers.add(draw_number(1).item())
            replica.backward(model(torch.ones(1, 1)).sum())
            replica.submit_gradients()
    assert len(numbers) == 1


@pytest.mark.parametrize(
    ("batch_count", "is_reset_in_batch"),
    [
        (1, False),
        (3, False),
        (1, True),
        pytest.param(3, True, marks=mark_known_issue("each batch's difference includes the reset")),
    ],
)
def test_reset_of_a_summed_buffer_counts_once(
    tmp_path, monkeypatch, batch_count, is_reset_in_batch
):
    model = nn.Linear(1, 1)
    model.register_buffer("usage_count", torch.zeros((), dtype=torch.int64))
    optimizer, options = torch.optim.SGD(model.parameters()), {"batches_per_step": batch_count}
    with Cluster(tmp_path, group_count=1, command=[sys.executable], service_options=options) as job:
        job.start(job.services[0])
        job.wait_until(lambda _: True)
        monkeypatch.setenv("EPOCHFENCE_QUORUM", str(job.addresses[0]))
        monkeypatch.setenv("EPOCHFENCE_GROUP", "0")
        monkeypatch.setenv("EPOCHFENCE_DATA_DIR", str(tmp_path / "member"))
        with Replica(model, optimizer, buffer_reductions={"usage_count": "sum"}) as replica:
            loader = replica.create_loader(torch.ones(64, 1), 1)
            for _, batches in replica.iter_batches(loader, 2, accumulate=True):
                if not is_reset_in_batch:
                    model.usage_count.zero_()
                for batch in batches:
                    if is_reset_in_batch:
                        model.usage_count.zero_()
                    model.usage_count += 1
                    replica.backward(model(batch).mean())
                replica.submit_gradients()
    check_promise(model.usage_count == batch_count, model.usage_count)


@pytest.mark.usefixtures("cluster")
@parametrize_trigger("is_in_forward", False, True, "a parameter's address must not change")
def test_rnn_may_flatten_its_parameters(is_in_forward):
    def flatten_parameters():  # As with cuDNN. On a CPU, that method does nothing.
        for parameter in model.parameters():
            parameter.data = parameter.data.clone()

    model = nn.GRU(1, 1)
    flatten_parameters()
    try:
        with Replica(model, torch.optim.SGD(model.parameters())) as replica:
            for _ in replica.iter_steps(2):
                if is_in_forward:
                    flatten_parameters()
                replica.backward(model(torch.ones(1, 1))[0].sum())
                replica.submit_gradients()
    except ConfigurationError as error:
        assert "flatten_parameters()" in str(error)
        check_promise(False, error)


@pytest.mark.usefixtures("cluster")
@parametrize_trigger("reset_interval", 500, 5, "only the constructor finds inner optimizers")
def test_optimizer_may_create_an_inner_one_in_a_later_step(reset_interval):
    library, model = pytest.importorskip("pytorch_optimizer"), nn.Linear(8, 2)
    optimizer = library.SPAM(model.parameters(), update_proj_gap=reset_interval, warmup_epoch=3)
    try:
        with Replica(model, optimizer) as replica:
            for _ in replica.iter_steps(8):
                replica.backward(model(torch.ones(4, 8)).square().mean())
                replica.submit_gradients()
    except ConfigurationError as error:
        assert "a second optimizer" in str(error)
        check_promise(False, error)
