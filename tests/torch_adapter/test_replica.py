"""The Replica of this process in a job with a real service."""

import copy
import sys

import pytest
import torch
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch_adapter import sharded_worker
from torch_adapter.local_member import LocalMember, run_plain_step

from epochfence import ConfigurationError, StepRefusedError
from epochfence.checkpoint.export import export_from_service
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica, load_export


def create_objects():
    model = nn.Sequential(nn.Linear(3, 4), nn.BatchNorm1d(4), nn.Dropout(), nn.Linear(4, 1))
    optimizer = torch.optim.AdamW(model.parameters())
    return model, optimizer, torch.optim.lr_scheduler.StepLR(optimizer, 2)


def compute_gradients(model):
    model(torch.randn(5, 3)).square().mean().backward()


def run_seeded_step(objects, seed):
    torch.manual_seed(seed)
    run_plain_step(objects, compute_gradients)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    with Cluster(tmp_path, group_count=1, command=[sys.executable]) as cluster:
        cluster.start(cluster.services[0])
        cluster.wait_until(lambda _: True)
        monkeypatch.setenv("EPOCHFENCE_QUORUM", str(cluster.addresses[0]))
        monkeypatch.setenv("EPOCHFENCE_GROUP", "0")
        monkeypatch.setenv("EPOCHFENCE_DATA_DIR", str(tmp_path / "member"))
        yield cluster


def test_evaluation_inside_a_step_leaves_no_trace(cluster):
    objects = model, _, _ = create_objects()
    plain, seeds = copy.deepcopy(objects[0]), []
    with Replica(*objects, on_saved=lambda _: model(torch.randn(5, 3))) as replica:
        for step in replica.iter_steps(4):
            seeds += [] if step.is_warmup else [torch.initial_seed()]
            compute_gradients(model)
            with replica.use_saved_state() as saved_step:
                assert saved_step == step.index - 1 == model[1].num_batches_tracked
                model(torch.randn(5, 3))
            compute_gradients(model)
            model[1].num_batches_tracked -= 1
            replica.submit_gradients()
    optimizer = torch.optim.AdamW(plain.parameters())
    expected = plain, optimizer, torch.optim.lr_scheduler.StepLR(optimizer, 2)
    for seed in seeds:
        torch.manual_seed(seed)
        run_plain_step(expected, lambda model: (compute_gradients(model), compute_gradients(model)))
        plain[1].num_batches_tracked -= 1
    LocalMember(objects).assert_equal(expected)


def test_refused_submission_keeps_its_gradient(cluster):
    torch.manual_seed(0)
    objects = create_objects()
    torch.manual_seed(0)
    expected, seeds, refusal_count = create_objects(), {}, 0
    with Replica(*objects, stall_timeout=3.0) as replica:
        for step in replica.iter_steps(6):
            seeds[step.index] = torch.initial_seed()
            compute_gradients(objects[0])
            if step.index == 2 and not refusal_count:
                cluster.kill(cluster.services[0])
            for _ in range(40):
                try:
                    replica.submit_gradients()
                    break
                except StepRefusedError:
                    refusal_count += 1
                    cluster.start(cluster.services[0])
    assert refusal_count
    for seed in seeds.values():
        run_seeded_step(expected, seed)
    LocalMember(objects).assert_equal(expected)


def test_optimizer_calls_are_refused_only_inside_the_replica(cluster):
    model, optimizer, _ = create_objects()
    replica = Replica(model, optimizer)
    with pytest.raises(RuntimeError, match="call it before creating the Replica"):
        optimizer.load_state_dict(optimizer.state_dict())
    with pytest.raises(RuntimeError, match="do not call optimizer"), replica:
        optimizer.step()
    optimizer.load_state_dict(optimizer.state_dict())
    run_plain_step((model, optimizer, None), compute_gradients)
    assert len(optimizer.state) == 6


def test_export_resumes_training_and_loads_into_a_model(cluster, tmp_path):
    objects, output = create_objects(), tmp_path / "export"
    with Replica(*objects) as replica:
        for _ in replica.iter_steps(3):
            compute_gradients(objects[0])
            replica.submit_gradients()
        export_from_service(cluster.addresses, "", output)

    model = create_objects()[0]
    info = load_export(output, torch.compile(model))
    assert (info.step, info.batch_count) == (3, 3)
    torch.testing.assert_close(model.state_dict(), objects[0].state_dict(), rtol=0, atol=0)
    with pytest.raises(ConfigurationError, match=r"'model\.0\.weight' is float32\[4, 3\] in the"):
        load_export(output, nn.Sequential(nn.Linear(2, 4), *list(model)[1:]))
    with pytest.raises(ConfigurationError, match=r"'model\.3\.bias' is absent in the model"):
        load_export(output, model[:2])

    resumed = create_objects()
    load_export(output, *resumed)
    for trained in (objects, resumed):
        run_seeded_step(trained, 1)
    LocalMember(resumed).assert_equal(objects)


def test_export_of_wrapped_submodules_loads_into_a_plain_model(cluster, tmp_path):
    model, optimizer, _ = create_objects()
    expected = model.state_dict()
    model[0] = checkpoint_wrapper(model[0])
    model[3] = torch.compile(model[3], backend="eager")
    with Replica(model, optimizer) as replica:
        for _ in replica.iter_steps(2):
            compute_gradients(model)
            replica.submit_gradients()
        export_from_service(cluster.addresses, "", tmp_path / "export")
    plain = create_objects()[0]
    load_export(tmp_path / "export", plain)
    torch.testing.assert_close(plain.state_dict(), expected, rtol=0, atol=0)


def test_loader_continues_from_a_batch_position(cluster):
    objects, samples = create_objects(), []
    with Replica(*objects, batch_position="4:1,3") as replica:
        loader = replica.create_loader(range(100), 2, shuffle=False)
        for step, batch in replica.iter_batches(loader, steps=4):
            samples.append((loader.count_consumed_samples(step), batch.tolist()))
            compute_gradients(objects[0])
            replica.submit_gradients()
    warmups = [(8, [2, 3])] * 2
    assert samples == [*warmups, (8, [2, 3]), (10, [6, 7]), (12, [12, 13]), (14, [14, 15])]


def test_export_of_a_sharded_group_loads_into_a_plain_model(tmp_path):
    command = [sys.executable, sharded_worker.__file__, str(tmp_path)]
    with Cluster(tmp_path, group_count=1, group_size=2, command=command) as cluster:
        cluster.start_all()
        members = cluster.get_members(0)
        assert cluster.wait_for_exit(*members, timeout=120) == [0, 0], members[0].read_log()
    model = sharded_worker.create_model()
    assert load_export(tmp_path / "export", model).step == 3
    expected = torch.load(tmp_path / "weights-0.pt")
    torch.testing.assert_close(dict(model.state_dict()), expected, rtol=0, atol=0)
