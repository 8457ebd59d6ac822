"""A Replica of this process, whose model is on the device, in a job with a real service."""

import sys
from types import SimpleNamespace

import pytest
import torch
from device.workload import GPT, MODEL_SIZES, compute_device_digest, compute_loss, open_device
from torch import nn, optim
from torch.utils.checkpoint import checkpoint

from epochfence import ConfigurationError, DeviceError
from epochfence.checkpoint.export import export_from_service
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica, load_export, select_device
from epochfence.torch.auxiliary import json_values
from epochfence.torch.backward import streaming
from epochfence.torch.data.source_digest import compute_source_digest
from epochfence.torch.determinism import isolate_update
from epochfence.torch.device import buckets, fingerprint
from epochfence.torch.device.fingerprint import view_as_bytes
from epochfence.torch.device.selection import validate_member_device
from epochfence.torch.model.buffers import ModelBuffers
from epochfence.torch.parallel.dropout_masks import DropoutMaskGuard

streaming.MIN_PART_BYTES = 0  # The gradients are small.

DEVICE = open_device()
IS_EMULATED = DEVICE.type == "emulated"


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    with Cluster(tmp_path, group_count=1, command=[sys.executable]) as cluster:
        cluster.start(cluster.services[0])
        cluster.wait_until(lambda _: True)
        monkeypatch.setenv("EPOCHFENCE_QUORUM", str(cluster.addresses[0]))
        monkeypatch.setenv("EPOCHFENCE_GROUP", "0")
        monkeypatch.setenv("EPOCHFENCE_DATA_DIR", str(tmp_path / "member"))
        yield cluster


class Network(nn.Module):
    """It has buffers, dropout, a sparse gradient, a large parameter and an unused one."""

    def __init__(self):
        super().__init__()
        self.table = nn.Embedding(9, 150)
        self.layers = nn.Sequential(
            nn.Linear(150, 150), nn.BatchNorm1d(150), nn.Dropout(), nn.Linear(150, 1)
        )
        self.unused = nn.Parameter(torch.ones(130, 130))

    def forward(self):
        dtype = self.unused.dtype
        inputs = torch.randn(9, 150, device=DEVICE, dtype=dtype)
        return self.layers(inputs + self.table(torch.arange(9, device=DEVICE))).square().mean()


def create_objects(create_optimizer=optim.AdamW, dtype=torch.float32, seed=0):
    torch.manual_seed(seed)
    model = Network().to(DEVICE, dtype)
    return model, create_optimizer(model.parameters())


def run_steps(replica, step_count, compute, before_step=lambda step: None):
    """Return the seed of each saved step."""
    seeds = {}
    for step in replica.iter_steps(step_count):
        seeds[step.index] = torch.initial_seed()
        before_step(step)
        replica.backward(loss := compute())
        replica.submit_gradients(metrics={"loss": loss.nan_to_num(0, 0, 0)})
    return [seeds[index] for index in range(1, step_count + 1)]


def run_plain_loop(model, optimizer, seeds):
    for seed in seeds:
        torch.manual_seed(seed)
        model().backward()
        optimizer.step()
        optimizer.zero_grad()
    return model, optimizer


def assert_equal(actual, expected, tolerance=0.0):
    actual, expected = ((m.state_dict(), o.state_dict()["state"]) for m, o in (actual, expected))
    torch.testing.assert_close(actual, expected, rtol=tolerance, atol=tolerance)


@pytest.mark.parametrize(
    ("create_optimizer", "dtype"),
    [
        (optim.AdamW, torch.float32),
        (lambda p: optim.AdamW(p, fused=True), torch.float32),
        (lambda p: optim.Adam(p, foreach=False, amsgrad=True), torch.float64),
        (lambda p: optim.AdamW(p, foreach=True), torch.bfloat16),
        (lambda p: optim.SGD(p, 0.01, momentum=0.9), torch.float16),
        (optim.Adagrad, torch.float32),
        (optim.Adafactor, torch.float32),
    ],
)
def test_training_equals_a_plain_loop(cluster, create_optimizer, dtype):
    objects = create_objects(create_optimizer, dtype)
    with Replica(*objects) as replica:
        seeds = run_steps(replica, 4, objects[0])
    assert_equal(objects, run_plain_loop(*create_objects(create_optimizer, dtype), seeds))


def test_sparse_gradient_is_made_dense(cluster):
    objects = create_objects()
    objects[0].table.sparse = True
    if IS_EMULATED:
        pytest.skip("the emulated device has no sparse tensors")
    with Replica(*objects) as replica:
        seeds = run_steps(replica, 3, objects[0])
    assert_equal(objects, run_plain_loop(*create_objects(), seeds))


def test_clipping_and_loss_scaling_equal_a_plain_loop(cluster):
    def create_scaled_objects():
        scaler = torch.amp.GradScaler(DEVICE.type, init_scale=2.0**19, growth_interval=3)
        return *create_objects(lambda p: optim.SGD(p, 0.1, momentum=0.9)), scaler

    def compute_scaled_loss():
        with torch.autocast(DEVICE.type, torch.float16):
            return scaler.scale(model().float())

    model, optimizer, scaler = actual = create_scaled_objects()
    with Replica(model, optimizer, state={"scaler": scaler}, max_grad_norm=0.5) as replica:
        seeds = run_steps(replica, 10, compute_scaled_loss)
        assert replica.gradient_norm > 0.5
    model, optimizer, scaler = create_scaled_objects()
    for seed in seeds:
        torch.manual_seed(seed)
        compute_scaled_loss().backward()
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()
    assert actual[2].get_scale() == scaler.get_scale() < 2.0**19
    assert_equal(actual[:2], (model, optimizer), tolerance=2e-3)


def test_export_loads_onto_the_device_and_the_cpu(cluster, tmp_path):
    objects, path = create_objects(), tmp_path / "export"
    with Replica(*objects) as replica:
        run_steps(replica, 2, objects[0])
        export_from_service(cluster.addresses, "", path)
    load_export(path, *(loaded := create_objects(seed=1)))
    assert_equal(loaded, objects)
    for model in (Network(), Network().to(DEVICE)):
        load_export(path, model)
        expected = objects[0].state_dict()
        torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0, check_device=False)


@pytest.mark.parametrize("name", ["weight", "exp_avg", "step"])
def test_flipped_bit_is_discarded(cluster, name, caplog):
    objects = model, optimizer = create_objects()
    weight, faulty_steps = model.layers[0].weight, {3}

    def flip_bit(step):
        if step.index in faulty_steps:
            faulty_steps.clear()
            replica.wait_for_saved_step()
            tensor = weight if name == "weight" else optimizer.state[weight][name]
            view_as_bytes(tensor)[2].bitwise_xor_(64)

    with Replica(*objects) as replica:
        seeds = run_steps(replica, 4, model, flip_bit)
    assert "the change and the gradient are discarded" in caplog.text
    assert_equal(objects, run_plain_loop(*create_objects(), seeds))


def test_write_through_data_is_refused(cluster):
    model, optimizer = create_objects()

    def write_weight(step):
        replica.wait_for_saved_step()
        model.layers[0].bias.data.mul_(0.5 if step.index == 2 else 1)

    with (
        pytest.raises(ConfigurationError, match=r"'model\.layers\.0\.bias' was modified"),
        Replica(model, optimizer) as replica,
    ):
        run_steps(replica, 3, model, write_weight)


def test_write_before_the_loop_is_the_initial_state(cluster):
    objects, expected = create_objects(), create_objects()
    with Replica(*objects) as replica:
        for model, _ in (objects, expected):
            model.layers[0].weight.data.mul_(2)
        seeds = run_steps(replica, 2, objects[0])
    assert_equal(objects, run_plain_loop(*expected, seeds))


def test_gradients_leave_once_and_during_the_backward_pass(cluster, monkeypatch):
    (model, optimizer), events = create_objects(), []
    original = buckets.DeviceDownload
    monkeypatch.setattr(
        buckets, "DeviceDownload", lambda *a: events.append(len(a[0][0])) or original(*a)
    )
    model.table.weight.register_hook(lambda _: events.append("last gradient"))
    with Replica(model, optimizer) as replica:
        run_steps(replica, 1, model)
    assert events[:2] == [model.layers[0].weight.nbytes, "last gradient"]
    assert events.count(events[0]) == events.count("last gradient") == 3  # With two warm-ups.


def test_gradient_that_changes_after_its_hook_is_copied_again(cluster):
    def create_shared_layer():
        torch.manual_seed(0)
        layer = nn.Linear(150, 150).to(DEVICE)
        return layer, optim.SGD(layer.parameters(), 0.1)

    def compute_shared_loss():
        hidden = torch.ones(2, 150, device=DEVICE, requires_grad=True)
        for _ in range(2):
            hidden = checkpoint(layer, hidden, use_reentrant=True)
        return hidden.square().mean()

    layer, _ = objects = create_shared_layer()
    with Replica(*objects) as replica:
        run_steps(replica, 2, compute_shared_loss)
    layer, optimizer = create_shared_layer()
    for _ in range(2):
        compute_shared_loss().backward()
        optimizer.step()
        optimizer.zero_grad()
    assert_equal(objects, (layer, optimizer))


def test_corrupt_copy_of_a_gradient_is_an_error(cluster, monkeypatch):
    class CorruptDownload(buckets.DeviceDownload):
        def wait_for_fingerprint(self):
            expected = super().wait_for_fingerprint()
            self.arrays[0][0] += 1
            return expected

    monkeypatch.setattr(buckets, "DeviceDownload", CorruptDownload)
    objects = create_objects()
    with pytest.raises(DeviceError, match="differs from its copy"), Replica(*objects) as replica:
        run_steps(replica, 1, objects[0])


def measure_peak_bytes(function):
    initial_bytes = torch.accelerator.memory_allocated()
    torch.accelerator.reset_peak_memory_stats()
    function()
    return torch.accelerator.max_memory_allocated() - initial_bytes


def test_device_holds_no_second_copy_and_is_never_synchronized(cluster, monkeypatch):
    monkeypatch.setattr(fingerprint, "DEVICE_TASK_BYTES", fingerprint.ROW_BYTES)

    def train_model(uses_replica):
        model = nn.Sequential(*(nn.Linear(256, 256) for _ in range(16))).to(DEVICE)
        optimizer = optim.AdamW(model.parameters(), fused=True)
        inputs = torch.ones(1, 256, device=DEVICE)
        if uses_replica:
            with Replica(model, optimizer) as replica:
                run_steps(replica, 3, lambda: model(inputs).sum())
        else:
            model(inputs).sum().backward()
            optimizer.step()

    train_model(False)  # Libraries allocate their workspaces once.
    plain_bytes = measure_peak_bytes(lambda: train_model(False))
    count = torch.ops.emulated.count_device_synchronizations if IS_EMULATED else int
    initial_count = count()
    assert 0 < measure_peak_bytes(lambda: train_model(True)) < 1.15 * plain_bytes
    assert count() == initial_count


def test_accumulated_batches_equal_a_plain_loop(cluster):
    def create_gpt():
        torch.manual_seed(0)
        model = GPT(MODEL_SIZES["small"], 0).to(DEVICE)
        return model, optim.AdamW(model.parameters())

    objects, (model, optimizer) = create_gpt(), create_gpt()
    with Replica(*objects) as replica:
        for step in replica.iter_steps(3, accumulate=True):
            for batch_index in step.batch_indexes:
                replica.backward(compute_loss(objects[0], batch_index, DEVICE))
            replica.submit_gradients()
    for batch_index in range(3):
        compute_loss(model, batch_index, DEVICE).backward()
        optimizer.step()
        optimizer.zero_grad()
    assert compute_device_digest(*objects) == compute_device_digest(model, optimizer)


def test_update_and_evaluation_leave_the_device_generator_alone(cluster):
    def draw_noise():
        return torch.rand(4, device=DEVICE).tolist()

    draws = []
    for seed in (1, 2):
        torch.manual_seed(seed)
        expected = draw_noise()
        torch.manual_seed(seed)
        with torch.autocast(DEVICE.type), isolate_update(7, runs_user_code=False):
            assert not torch.is_autocast_enabled(DEVICE.type)
            draws.append(draw_noise())
        assert draw_noise() == expected
    assert draws[0] == draws[1]
    objects = create_objects()

    def evaluate_model(_):
        with replica.use_saved_state():
            objects[0]()

    with Replica(*objects) as replica:
        seeds = run_steps(replica, 2, objects[0], evaluate_model)
    assert_equal(objects, run_plain_loop(*create_objects(), seeds))


def test_dropout_guard_observes_the_device_generator(monkeypatch):
    def gather_other_part(gathered, summaries, _):
        gathered[1] = {key: [-value for value in values] for key, values in summaries.items()}

    monkeypatch.setattr(torch.distributed, "all_gather_object", gather_other_part)
    guard = DropoutMaskGuard([SimpleNamespace(size=lambda: 2)])
    guard.begin_observation()
    nn.functional.dropout(torch.ones(512, device=DEVICE))
    with pytest.raises(ConfigurationError, match="dropout drew one mask"):
        guard.check_masks()


def test_small_values_on_the_device_are_observed_and_stay_there():
    tensor = torch.ones(2, device=DEVICE)
    assert json_values.parse_value(json_values.format_value(tensor)).device == DEVICE
    assert None is not compute_source_digest(tensor) != compute_source_digest(tensor + 1)
    module = nn.Module()
    module.register_buffer("projection", tensor, persistent=False)
    assert list(ModelBuffers(module).sample_non_persistent()) == ["projection"]


def test_unsupported_models_are_refused(cluster):
    model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2).to(DEVICE))
    with pytest.raises(ConfigurationError, match="keeps its parameters on one device"):
        Replica(model, optim.SGD(model.parameters()))
    table = nn.Embedding(4, 2, sparse=True).to(DEVICE)
    with pytest.raises(ConfigurationError, match="SparseAdam needs sparse gradients"):
        Replica(table, optim.SparseAdam(table.parameters()))


def test_each_member_of_a_machine_gets_its_own_device(monkeypatch):
    indexes = []
    monkeypatch.setattr(torch.accelerator, "device_count", lambda: 4)
    monkeypatch.setattr(torch.accelerator, "set_device_index", indexes.append)
    monkeypatch.setenv("LOCAL_RANK", "0")
    for local_index in range(4):
        monkeypatch.setenv("EPOCHFENCE_LOCAL_INDEX", str(local_index))
        validate_member_device(device := select_device())
        assert device == torch.device(DEVICE.type, local_index)
    assert indexes == [0, 1, 2, 3]
    with pytest.raises(ConfigurationError, match="belongs to another member"):
        validate_member_device(torch.device(DEVICE.type, 0))


def test_two_optimizers_a_scheduler_and_a_random_hook_equal_a_plain_loop(cluster):
    def create_parts():
        torch.manual_seed(0)
        model = Network().to(DEVICE)
        model.register_buffer("average", model.table.weight.detach().clone())
        matrices = [p for p in model.parameters() if p.ndim == 2]
        others = [p for p in model.parameters() if p.ndim != 2]
        optimizers = [optim.Muon(matrices), optim.AdamW(others)]

        def update_average(*_):
            model.average.lerp_(model.table.weight.detach(), 0.1)
            hook_seeds.append(torch.initial_seed())
            model.average.add_(torch.randn_like(model.average))

        optimizers[1].register_step_post_hook(update_average)
        return model, optimizers, optim.lr_scheduler.StepLR(optimizers[1], 2)

    hook_seeds = []
    actual = create_parts()
    with Replica(*actual) as replica:
        seeds = run_steps(replica, 3, actual[0])
    model, optimizers, scheduler = create_parts()
    for seed, hook_seed in zip(seeds, list(dict.fromkeys(hook_seeds)), strict=True):
        torch.manual_seed(seed)
        model().backward()
        torch.manual_seed(hook_seed)
        for each in (*optimizers, scheduler):
            each.step()
        model.zero_grad()
    for index in range(2):
        assert_equal((actual[0], actual[1][index]), (model, optimizers[index]))


def test_parameter_with_a_late_gradient_and_an_assigned_buffer_equal_a_plain_loop(cluster):
    def create_computation(model):
        model.register_buffer("total", torch.zeros(3, device=DEVICE, dtype=torch.bfloat16))

        def compute():
            model.total = model.total + 1
            return model() + model.unused.sum() if model.total[0] > 2 else model()

        return compute

    objects, (model, optimizer) = create_objects(), create_objects()
    compute = create_computation(objects[0])
    with Replica(*objects) as replica:
        seeds = run_steps(replica, 4, compute)
    compute = create_computation(model)
    for seed in seeds:
        torch.manual_seed(seed)
        compute().backward()
        optimizer.step()
        optimizer.zero_grad()
    assert optimizer.state[model.unused]["step"] == 2
    assert_equal(objects, (model, optimizer))


def test_loader_with_workers_feeds_the_device(cluster):
    def create_linear():
        torch.manual_seed(0)
        model = nn.Linear(4, 1).to(DEVICE)
        return model, optim.SGD(model.parameters(), 0.1)

    objects, (model, optimizer), dataset = create_linear(), create_linear(), torch.randn(8, 4)
    with Replica(*objects) as replica:
        loader = replica.create_loader(dataset, 2, shuffle=False, num_workers=1, pin_memory=True)
        for _, inputs in replica.iter_batches(loader, 4):
            objects[0](inputs.to(DEVICE, non_blocking=True)).square().sum().backward()
            replica.submit_gradients()
    for inputs in dataset.split(2):
        model(inputs.to(DEVICE)).square().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    assert_equal(objects, (model, optimizer))
