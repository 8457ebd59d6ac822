"""A group that computes a list of batches follows the rules of a loop with one batch per step."""

import sys
from functools import partial

import pytest
import torch
from torch import nn
from torch_adapter import list_rules_worker as worker
from torch_adapter.test_program_jobs import ENVIRONMENT, assert_exit_code
from torch_adapter.test_replica import cluster as cluster

from epochfence import ConfigurationError
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica

SERVICE_OPTIONS = {"batches_per_step": worker.LIST_LENGTH, "heartbeat_timeout": 60}


def run_case(directory, name, group_count=1, group_size=2, environment=None, **options):
    with Cluster(
        directory,
        group_count=group_count,
        group_size=group_size,
        min_replicas=group_count,
        command=[sys.executable, worker.__file__, str(directory), name],
        environment=ENVIRONMENT | (environment or {}),
        service_options=SERVICE_OPTIONS | options,
    ) as job:
        job.start_all()
        assert_exit_code(job, job.get_members(*range(group_count)), 0)
    return [torch.load(directory / f"result-0-{rank}.pt") for rank in range(group_size)]


@pytest.mark.parametrize(
    "name",
    [
        "train_tied_stages",
        "abandon_deferred_gradient",
        "defer_through_forward_method",
        "defer_with_frozen_layer",
        "defer_without_gradients",
        "evaluate_before_backward",
        "evaluate_before_static_backward",
        "log_on_one_rank",
    ],
)
def test_group_equals_a_plain_loop(tmp_path, name):
    run_case(tmp_path, name)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("share_mask_in_second_batch", "dropout drew one mask"),
        ("assign_rate_after_last_batch", "param_groups differ between the group's ranks"),
        ("defer_hybrid_all_reduce", r"ran with set_requires_all_reduce\(False\)"),
    ],
)
def test_ranks_that_would_diverge_are_refused(tmp_path, name, message):
    with pytest.raises(AssertionError, match=message):
        run_case(tmp_path, name)


@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", ["train_with_no_sync", "train_with_rebuilt_buckets"])
def test_reproducible_ddp_is_independent_of_the_lists(tmp_path, name):
    """The order of a sum matters from three ranks on. The warm-up check would add warm-ups."""
    options = {"environment": {"EPOCHFENCE_WARMUP_CHECK": "false"}, "reproducible": True}
    results = [
        result
        for group_count in (1, 2)
        for result in run_case(tmp_path / str(group_count), name, group_count, 3, **options)
    ]
    for result in results[1:]:
        torch.testing.assert_close(result, results[0], rtol=0, atol=0)


def test_integer_buffer_has_the_values_of_the_lowest_batch(tmp_path):
    def create_order(batch_index):
        return torch.randperm(64, generator=torch.Generator().manual_seed(batch_index))

    model = nn.BatchNorm1d(8)  # Its counter makes the pieces smaller than the buffer.
    model.register_buffer("order", torch.arange(64))
    with Cluster(tmp_path, group_count=1, service_options=SERVICE_OPTIONS) as job:
        job.start(job.services[0])
        options = {"quorum": str(job.addresses[0]), "group": 0, "data_dir": tmp_path / "member"}
        options["buffer_reductions"] = {"order": "first"}
        with Replica(model, torch.optim.SGD(model.parameters()), **options) as replica:
            for step in replica.iter_steps(4, accumulate=True):
                for batch_index in step.batch_indexes:
                    model.order.copy_(create_order(batch_index))
                    replica.backward(model(worker.create_inputs(batch_index)).sum())
                replica.submit_gradients()
                with replica.use_saved_state() as step_index:
                    if step_index:
                        assert model.order.equal(
                            create_order(worker.LIST_LENGTH * (step_index - 1))
                        )


def train_list(model, finish_list, **options):
    with Replica(model, torch.optim.SGD(model.parameters(), 1.0), **options) as replica:
        for step in replica.iter_steps(1, accumulate=True):
            for batch_index in step.batch_indexes:
                replica.backward(model(worker.create_inputs(batch_index)).sum())
            finish_list(model)
            replica.submit_gradients()


@pytest.mark.parametrize(
    "use_gradients",
    [
        lambda model: nn.utils.clip_grad_norm_(model.parameters(), 0.1),
        lambda model: nn.utils.clip_grad_value_(model.parameters(), 0.1),
        lambda model: [p.grad.data.mul_(2) for p in model.parameters() if p.grad is not None],
        lambda model: [p.grad.norm() > 1 for p in model.parameters() if p.grad is not None],
        lambda model: model[0].weight.sum().backward(),
    ],
    ids=["clip_norm", "clip_value", "write", "read", "backward"],
)
def test_use_of_a_gradient_after_the_last_batch_is_refused(cluster, use_gradients):
    with pytest.raises(ConfigurationError, match=r"after the step's last batch.*max_grad_norm"):
        train_list(model := worker.create_model(), use_gradients)
    assert all(parameter.grad is None for parameter in model.parameters())


@pytest.mark.parametrize("set_to_none", [False, True])
def test_max_grad_norm_clips_a_list_despite_zero_grad(cluster, set_to_none):
    zero_gradients = partial(nn.Module.zero_grad, set_to_none=set_to_none)
    train_list(model := worker.create_model(), zero_gradients, max_grad_norm=0.1)
    actual, initial = (
        nn.utils.parameters_to_vector(each.parameters()) for each in (model, worker.create_model())
    )
    assert (actual - initial).norm().item() == pytest.approx(0.1, rel=1e-4)


def test_backward_pass_before_the_first_batch_is_refused(cluster):
    model = worker.create_model()
    with Replica(model, torch.optim.SGD(model.parameters())) as replica:
        step = next(replica.iter_steps(1, accumulate=True))
        model[0].weight.square().sum().backward()
        with pytest.raises(ConfigurationError, match="before the step's first batch"):
            iter(step.batch_indexes)
