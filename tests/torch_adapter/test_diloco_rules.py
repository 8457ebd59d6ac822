"""The rules of the plain loop hold for DiLoCo's local model and inner optimizer."""

import copy
import sys
from contextlib import ExitStack
from functools import partial

import pytest
import torch
from jobs.known_issues import check_promise, parametrize_trigger
from torch import nn
from torch.optim import SGD, AdamW
from torch_adapter.diloco_combination_worker import MasterWeightSGD

from epochfence import ConfigurationError, StepRefusedError
from epochfence.testing.cluster import Cluster
from epochfence.torch import DiLoCo, Replica

LOCAL_STEP_COUNT = 2


@pytest.fixture(autouse=True)
def cluster(tmp_path, monkeypatch):
    options = {"command": [sys.executable], "service_options": {"heartbeat_timeout": 600}}
    with Cluster(tmp_path, group_count=1, **options) as cluster:
        cluster.start(cluster.services[0])
        cluster.wait_until(lambda _: True)
        monkeypatch.setenv("EPOCHFENCE_QUORUM", str(cluster.addresses[0]))
        monkeypatch.setenv("EPOCHFENCE_GROUP", "0")
        monkeypatch.setenv("EPOCHFENCE_DATA_DIR", str(tmp_path / "member"))
        yield cluster


class Model(nn.Sequential):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__(nn.Linear(4, 4), nn.Tanh(), nn.Linear(4, 4))
        self.register_buffer("offset", torch.zeros(4))
        self.identifiers = nn.Parameter(torch.arange(4), requires_grad=False)
        self.mask = nn.Parameter(torch.tensor([-torch.inf, 0]), requires_grad=False)
        self.version = 0

    def get_extra_state(self):
        return self.version


class Program:
    """One group with the outer optimizer of LocalSGD, which equals a plain loop."""

    def __init__(self, create_inner=AdamW, dtype=torch.float64, **outer_options):
        self.model, self.dtype, self.batch_indexes = Model().to(dtype), dtype, {}
        self.trained = [p for p in self.model.parameters() if p.requires_grad]
        self.inner = create_inner(self.trained)
        self.outer = SGD(self.trained, **{"lr": 1} | outer_options)

    def create_diloco(self, fragments=1, stage="training", **options):
        """A new Program with the same `stage` resumes the job, as a new process does."""
        self.diloco = DiLoCo(
            self.model,
            self.inner,
            self.outer,
            sync_every=LOCAL_STEP_COUNT * fragments,
            fragments=fragments,
            stage=stage,
            on_saved=lambda saved: self.batch_indexes.update({saved.index: saved.batch_indexes}),
            **options,
        )
        return self.diloco

    def compute_loss(self, batch_index):
        inputs = torch.randn(8, 4, generator=torch.Generator().manual_seed(batch_index))
        return (self.model(inputs.to(self.dtype)) - inputs.to(self.dtype)).square().mean()

    def run_step(self, batch_index):
        self.inner.zero_grad()
        self.compute_loss(batch_index).backward()
        self.inner.step()

    def run_loop(self, final_step, change=lambda step: None, break_index=None):
        for step in self.diloco.iter_steps(final_step):
            self.run_step(step.batch_index)
            change(step)
            if step.index == break_index:
                break

    def run_plain_loop(self, batch_indexes):
        for batch_index in batch_indexes:
            self.run_step(batch_index)
        return self

    def list_saved_batches(self):
        outer_indexes = [each[0] for each in self.batch_indexes.values() if each]
        return [LOCAL_STEP_COUNT * i + k for i in outer_indexes for k in range(LOCAL_STEP_COUNT)]

    def assert_equal(self, expected):
        torch.testing.assert_close(self.model.state_dict(), expected.model.state_dict())


def test_scaler_in_the_state_leaves_the_outer_gradient_unscaled():
    program, scaler = Program(dtype=torch.float32), torch.amp.GradScaler("cpu", growth_interval=3)
    with program.create_diloco(state={"scaler": scaler}) as diloco:
        for step in diloco.iter_steps(6):
            program.inner.zero_grad()
            scaler.scale(program.compute_loss(step.batch_index)).backward()
            scaler.step(program.inner)
            scaler.update()
    program.assert_equal(Program(dtype=torch.float32).run_plain_loop(range(6)))
    assert scaler.get_scale() == 2**18


def create_library_optimizer(name, parameters):
    if name == "AdamWScheduleFree":
        optimizer = pytest.importorskip("schedulefree").AdamWScheduleFree(parameters)
        optimizer.train()
        return optimizer
    library = pytest.importorskip("pytorch_optimizer")
    if name == "Lookahead":
        return library.Lookahead(AdamW(parameters, 0.05), k=3)
    return getattr(library, name)(parameters)


@pytest.mark.parametrize("name", ["Prodigy", "Lookahead", "AdamWScheduleFree", "SOAP"])
def test_rejected_step_and_resume_leave_no_trace_in_the_inner_optimizer(name):
    def poison_step(step):
        if step.index == 3 and not poisoned_steps:
            poisoned_steps.append(step)
            program.trained[0].detach().mul_(1e3)
        elif step.index == 4 and len(poisoned_steps) == 1:
            poisoned_steps.append(step)
            program.trained[0].detach().fill_(torch.nan)

    create_inner, poisoned_steps, batch_indexes = partial(create_library_optimizer, name), [], {}
    for final_step in (8, 12):
        program = Program(create_inner)
        program.batch_indexes = batch_indexes
        with program.create_diloco():
            program.run_loop(final_step, poison_step)
    program.assert_equal(Program(create_inner).run_plain_loop(program.list_saved_batches()))


def test_float32_master_weights_follow_the_outer_optimizer_and_survive_a_resume():
    create_inner = partial(MasterWeightSGD, lr=0.01)
    for final_step in (4, 8):
        program = Program(create_inner, torch.bfloat16, lr=0.5)
        with program.create_diloco():
            program.run_loop(final_step)
    expected = Program(create_inner, torch.bfloat16)
    for first_index in range(0, 8, LOCAL_STEP_COUNT):
        global_values = [parameter.detach().clone() for parameter in expected.trained]
        expected.run_plain_loop(range(first_index, first_index + LOCAL_STEP_COUNT))
        for parameter, values in zip(expected.trained, global_values, strict=True):
            values.add_(values - parameter.detach(), alpha=-0.5)
            expected.inner.state[parameter]["master"].sub_(parameter.detach()).add_(values)
            parameter.detach().copy_(values)
    states = (each.inner.state_dict()["state"] for each in (program, expected))
    torch.testing.assert_close(*states, rtol=0, atol=0)
    program.assert_equal(expected)


def test_schedule_free_evaluation_leaves_no_trace():
    def evaluate_model(_):
        with program.diloco.use_saved_state():
            program.inner.eval()

    program = Program(create_inner := partial(create_library_optimizer, "AdamWScheduleFree"))
    with program.create_diloco():
        program.run_loop(6, evaluate_model)
    program.assert_equal(Program(create_inner).run_plain_loop(range(6)))


class HiddenMasterSGD(SGD):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.masters = [parameter.detach().clone() for parameter in parameters]

    @torch.no_grad()
    def step(self):
        for parameter, master in zip(self.param_groups[0]["params"], self.masters, strict=True):
            parameter.copy_(master.sub_(parameter.grad, alpha=0.1))


def test_master_weights_outside_the_state_are_refused():
    with pytest.raises(ConfigurationError, match="would undo each synchronization"):
        Program(HiddenMasterSGD).create_diloco()


@pytest.mark.parametrize("fragments", [1, 2])
def test_written_frozen_parameter_is_saved(fragments):
    program = Program()
    with program.create_diloco(fragments):
        program.run_loop(6, lambda step: program.model.mask[1].add_(step.index))
    resumed = Program()
    with resumed.create_diloco(fragments):
        resumed.run_loop(6)
    assert resumed.model.mask.tolist() == [-torch.inf, 21]


@pytest.mark.parametrize("fragments", [1, 2])
def test_frozen_parameter_rests_and_its_flag_survives_a_resume(fragments):
    def change_flags(step):
        if step.index == 4:
            program.model[0].bias.requires_grad_(False)
        elif step.index == 5:
            program.model[2].bias.requires_grad_(True)

    results = []
    for final_step in (4, 6, 10):
        program = Program(momentum=0.9, weight_decay=0.1)
        with program.create_diloco(fragments):
            program.model[2].bias.requires_grad_(False)
            program.run_loop(final_step, change_flags)
        results.append([program.model[0].bias, program.model[2].bias])
    assert results[0][1].equal(Program().model[2].bias) and results[2][0].equal(results[0][0])
    assert [parameter.requires_grad for parameter in results[2]] == [False, True]


def test_options_and_flags_that_change_between_loops_apply():
    def change_program(program):
        program.inner.param_groups[0]["lr"] = 0.1
        program.model[0].requires_grad_(False)

    for final_step in (4, 6, 8):
        program = Program()
        with program.create_diloco():
            program.run_loop(4)
            change_program(program)
            program.run_loop(final_step)
    change_program(expected := Program().run_plain_loop(range(4)))
    program.assert_equal(expected.run_plain_loop(range(4, 8)))


def change_inner_optimizer(program):
    program.inner.param_groups[0]["lr"] = 0.001
    program.inner.state.pop(program.trained[0], None)


@pytest.mark.parametrize("break_index", [None, 5])
@pytest.mark.parametrize("has_second_diloco", [False, True])
def test_resume_applies_the_changes_between_two_loops_once(has_second_diloco, break_index):
    batch_indexes = {}
    for final_step in (0, 0, 8, 12):
        program = Program()
        with ExitStack() as resources:
            resources.enter_context(program.create_diloco())
            for step in program.diloco.iter_steps(12 if break_index else 4):
                if break_index and step.index >= break_index:
                    break
                program.inner.param_groups[0]["lr"] = 0.0005
                program.run_step(step.batch_index)
            if not final_step:
                continue
            change_inner_optimizer(program)
            if has_second_diloco:
                resources.close()
                resources.enter_context(program.create_diloco())
            program.run_loop(final_step)
        batch_indexes |= program.batch_indexes
    program.batch_indexes = batch_indexes
    expected = Program(partial(AdamW, lr=0.0005)).run_plain_loop(range(4))
    change_inner_optimizer(expected)
    program.assert_equal(expected.run_plain_loop(program.list_saved_batches()[-8:]))


def test_stop_keeps_the_changes_between_two_loops_out_of_the_local_file():
    batch_indexes = {}
    for stop_index in (3, None):
        program = Program()
        with program.create_diloco() as diloco:
            for step in diloco.iter_steps(12):
                program.run_step(step.batch_index)
                if step.index == stop_index:
                    diloco.replica.request_stop()
            change_inner_optimizer(program)
            program.run_loop(14)
        batch_indexes |= program.batch_indexes
    program.batch_indexes = batch_indexes
    saved_batches = program.list_saved_batches()
    change_inner_optimizer(expected := Program().run_plain_loop(saved_batches[:12]))
    program.assert_equal(expected.run_plain_loop(saved_batches[12:]))


def test_resume_under_a_new_job_id_loads_the_local_state_of_the_same_step(monkeypatch):
    """A move of the data directories gives the job such an id."""
    program = Program()
    with program.create_diloco() as diloco:
        program.run_loop(4)
        job_id = diloco.replica.job_id
    monkeypatch.setattr(Replica, "job_id", f"{job_id}-r7")
    program = Program()
    with program.create_diloco():
        program.run_loop(8)
    program.assert_equal(Program().run_plain_loop(range(8)))


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize("name", ["AdamW", "Prodigy", "Lookahead"])
def test_changes_after_a_break_from_a_held_iterator_apply(name, is_released):
    def change_program(program):
        program.inner.param_groups[0]["lr"] = 0.1
        program.model[0].requires_grad_(name != "AdamW")

    create_inner = AdamW if name == "AdamW" else partial(create_library_optimizer, name)
    program = Program(create_inner)
    with program.create_diloco() as diloco:
        for step in (steps := diloco.iter_steps(8)):
            program.run_step(step.batch_index)
            if step.index == 5:
                break
        change_program(program)
        if is_released:
            del steps
        program.run_loop(8)
    change_program(expected := Program(create_inner).run_plain_loop(range(4)))
    program.assert_equal(expected.run_plain_loop(range(4, 8)))


@parametrize_trigger("is_held", False, True, "the iterator's late release restores the inner state")
def test_inner_state_that_is_cleared_after_a_break_stays_empty(is_held):
    program = Program()
    with program.create_diloco() as diloco:
        for step in (steps := diloco.iter_steps(8)):
            program.run_step(step.batch_index)
            if step.index == 5:
                break
        held_iterators = [steps] * is_held
        del steps
        program.inner.state.clear()
        held_iterators.clear()
        check_promise(not program.inner.state)


def test_resume_keeps_the_new_rate_and_the_references_to_param_groups():
    program = Program()
    with program.create_diloco():
        program.run_loop(4)
    program = Program(partial(AdamW, lr=0.1))
    group = program.inner.param_groups[0]
    with program.create_diloco():
        program.run_loop(8)
    expected = Program().run_plain_loop(range(4))
    expected.inner.param_groups[0]["lr"] = 0.1
    program.assert_equal(expected.run_plain_loop(range(4, 8)))
    assert program.inner.param_groups[0] is group


@pytest.mark.parametrize("cause", ["amsgrad", "damage"])
def test_resume_ignores_a_local_state_that_does_not_fit(tmp_path, cause):
    program, create_inner = Program(), partial(AdamW, amsgrad=cause == "amsgrad")
    with program.create_diloco():
        program.run_loop(4)
    if cause == "damage":
        (path,) = tmp_path.rglob("diloco-local-state.pt")
        moment = program.inner.state[program.trained[0]]["exp_avg"].numpy().tobytes()
        path.write_bytes(path.read_bytes().replace(moment, moment[::-1]))
    program = Program(create_inner)
    with program.create_diloco():
        program.run_loop(8)
    expected = Program().run_plain_loop(range(4))
    expected.inner = create_inner(expected.trained)
    program.assert_equal(expected.run_plain_loop(range(4, 8)))


def test_later_stage_continues_with_both_optimizers():
    program = Program(lr=0.7, momentum=0.9)
    for stage, final_step in {"first": 4, "second": 8}.items():
        with program.create_diloco(stage=stage):
            program.run_loop(final_step)
    expected = Program(lr=0.7, momentum=0.9)
    for first_index in range(0, 8, LOCAL_STEP_COUNT):
        global_values = [parameter.detach().clone() for parameter in expected.trained]
        expected.run_plain_loop(range(first_index, first_index + LOCAL_STEP_COUNT))
        for parameter, values in zip(expected.trained, global_values, strict=True):
            parameter.grad, parameter.data = values - parameter.detach(), values
        expected.outer.step()
    program.assert_equal(expected)


@pytest.mark.parametrize("options", [{}, {"derived_attributes": ["model.counts"]}])
def test_later_stage_accepts_a_changed_non_persistent_buffer(options):
    program = Program()
    program.model.register_buffer("counts", torch.zeros(1, dtype=torch.int64), persistent=False)
    for stage, final_step in {"first": 4, "second": 8}.items():
        with program.create_diloco(stage=stage, **options):
            program.run_loop(final_step, lambda _: program.model.counts.add_(1))
    program.assert_equal(Program().run_plain_loop(range(8)))


def test_every_fragment_has_every_batch_after_each_loop():
    program = Program()
    with program.create_diloco(fragments=4):
        for final_step in (6, 10):
            program.run_loop(final_step)
            program.assert_equal(Program().run_plain_loop(range(final_step)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a kill drops the local state")
@pytest.mark.parametrize(("create_inner", "fragments"), [(AdamW, 1), (partial(SGD, lr=0.1), 2)])
def test_process_without_its_local_state_continues_exactly(tmp_path, create_inner, fragments):
    for break_index in (7, None):
        for path in tmp_path.rglob("diloco-local-state.pt"):  # A killed process writes none.
            path.unlink()
        program = Program(create_inner)
        with program.create_diloco(fragments):
            program.run_loop(12, break_index=break_index)
    program.assert_equal(Program(create_inner).run_plain_loop(range(12)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a final step has all fragments")
def test_every_fragment_has_every_batch_after_an_early_end():
    program = Program()
    with program.create_diloco(fragments=2):
        program.run_loop(12, break_index=7)
    program.assert_equal(Program().run_plain_loop(range(6)))


@pytest.mark.parametrize("fragments", [1, 2])
def test_break_gives_the_global_weights_and_the_next_loop_repeats_the_outer_step(fragments):
    program = Program()
    with program.create_diloco(fragments) as diloco:
        program.run_loop(12, break_index=8)
        actual = copy.deepcopy(program.model.state_dict())
        with diloco.use_saved_state() as step_index:
            torch.testing.assert_close(actual, program.model.state_dict(), rtol=0, atol=0)
        assert step_index == 3
        program.run_loop(12)
    program.assert_equal(Program().run_plain_loop(range(12)))


@pytest.mark.parametrize("has_loader", [False, True])
def test_iterator_continues_after_a_stall(cluster, has_loader):
    program, service, stall_count = Program(), cluster.services[0], 0
    with program.create_diloco(2, stall_timeout=1) as diloco:
        loader = diloco.create_loader(range(99))
        steps = diloco.iter_batches(loader, 12) if has_loader else diloco.iter_steps(12)
        while True:
            try:
                for item in steps:
                    program.run_step((step := item[0] if has_loader else item).batch_index)
                    if step.index == 5 and not stall_count:
                        cluster.pause(service)
                break
            except StepRefusedError:
                stall_count += len(program.list_saved_batches()) >= 4
                cluster.resume(service)
    assert stall_count and len(program.list_saved_batches()) == 12
    program.assert_equal(Program().run_plain_loop(program.list_saved_batches()))


def test_assigned_buffer_keeps_its_source_unchanged():
    program, schedule = Program(), torch.arange(24.0, dtype=torch.float64).view(6, 4)
    with program.create_diloco() as diloco:
        for step in diloco.iter_steps(6):
            program.model.offset = schedule[step.index - 1]
            program.run_step(step.batch_index)
            if step.index == 6:
                break
    assert schedule.flatten().tolist() == list(range(24))
    assert program.model.offset.equal(schedule[3])


class CountingScheduler:
    def __init__(self, optimizer):
        self.optimizer, self.count = optimizer, 0

    def step(self):
        self.count += 1
        self.optimizer.param_groups[0]["lr"] = 1 / self.count


def add_head(program):
    program.model.append(nn.Linear(4, 4, dtype=program.dtype))
    program.inner.add_param_group({"params": program.model[-1].parameters()})


LOCAL_CHANGES = {
    "'3.weight' was added": add_head,
    "'2.bias' was added, removed or replaced": lambda p: setattr(
        p.model[2], "bias", nn.Parameter(p.model[2].bias.detach())
    ),
    "parameters of inner_optimizer changed": lambda p: p.inner.add_param_group(
        {"params": [torch.zeros(1)]}
    ),
    "buffer 'late' was added": lambda p: p.model.register_buffer("late", torch.zeros(1)),
    "_extra_state'] changed": lambda p: setattr(p.model, "version", 1),
    "'identifiers' changed in a local step": lambda p: p.model.identifiers.add_(1),
    "a step hook was registered": lambda p: p.inner.register_step_post_hook(lambda *_: None),
    "inner_optimizer has a scheduler": lambda p: p.plateau.step(1.0),
    "has a scheduler, whose position": lambda p: p.custom_scheduler.step(),
}


@pytest.mark.parametrize("message", LOCAL_CHANGES)
def test_unsaved_change_is_refused_before_its_step_is_saved(message):
    program = Program()
    program.plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(program.inner)
    program.custom_scheduler = CountingScheduler(program.inner)
    diloco = program.create_diloco(state={"plateau": program.plateau})
    with pytest.raises(ConfigurationError, match=message), diloco:
        program.run_loop(6, lambda step: step.index == 3 and LOCAL_CHANGES[message](program))
    assert max(program.batch_indexes) == 1


def scale_outputs(module, _, outputs):
    return outputs * module.scale


@pytest.mark.parametrize("fragments", [1, 2])
def test_changed_module_attribute_is_refused_before_a_later_outer_step_depends_on_it(fragments):
    program = Program()
    program.model.scale = 1.0
    program.model.register_forward_hook(scale_outputs)
    with pytest.raises(ConfigurationError, match=r"model\.scale"), program.create_diloco(fragments):
        program.run_loop(8, lambda step: step.index == 3 and setattr(program.model, "scale", 2.0))
    assert max(program.batch_indexes) == 2


@pytest.mark.parametrize("options", [{}, {"derived_attributes": ["model.table"]}])
@pytest.mark.parametrize("fragments", [1, 2])
def test_cache_passes_its_trials_without_a_loss_of_local_state(fragments, options):
    program, trial_count = Program(), 0
    program.model.table = torch.ones(1)
    with program.create_diloco(fragments, **options) as diloco:
        for step in diloco.iter_steps(16):
            if len(program.model.table) <= step.index // 5:
                program.model.table = torch.ones(step.index // 5 + 1)
            trial_count += step.is_warmup
            program.run_step(step.batch_index)
    assert bool(trial_count) != bool(options)
    program.assert_equal(Program().run_plain_loop(range(16)))


def apply_cached_mask(module, _, outputs):
    if module.cached_mask is None:
        module.cached_mask = torch.ones(8, 4).tril()
    return outputs * module.cached_mask


def test_cache_is_accepted_if_the_batches_are_not_reproducible():
    program = Program()
    program.model.cached_mask = None
    program.model.register_forward_hook(apply_cached_mask)
    with program.create_diloco() as diloco:
        for batch_index, _ in enumerate(diloco.iter_steps(16)):
            program.run_step(batch_index)
    assert max(program.batch_indexes) == 8


def test_rate_in_the_state_replaces_an_inner_scheduler():
    for final_step in (4, 8):
        program, schedule = Program(), {"lr": 0.1}
        with program.create_diloco(state={"schedule": schedule}) as diloco:
            for step in diloco.iter_steps(final_step):
                program.inner.param_groups[0]["lr"] = schedule["lr"] = schedule["lr"] / 2
                program.run_step(step.batch_index)
    assert program.inner.param_groups[0]["lr"] == 0.1 / 2**8


@pytest.mark.parametrize("first_final_step", [None, 2])
@pytest.mark.parametrize("name", ["offset", "mask"])
def test_write_outside_a_loop_is_refused(name, first_final_step):
    program = Program()
    with pytest.raises(ConfigurationError, match=f"'{name}' was written"), program.create_diloco():
        if first_final_step:
            program.run_loop(first_final_step)
        getattr(program.model, name).data.add_(1)
        program.run_loop(4)


def test_outer_hook_must_write_its_own_parameters():
    program = Program()
    program.outer.register_step_post_hook(lambda *_: program.model.mask.fill_(1))
    with pytest.raises(ConfigurationError, match="wrote 'mask' of the"), program.create_diloco():
        program.run_loop(2)
    assert not program.list_saved_batches()


def test_outer_hook_may_write_its_own_parameters():
    program = Program()
    program.outer.register_step_post_hook(
        lambda optimizer, *_: optimizer.param_groups[0]["params"][0].detach().clamp_(max=0)
    )
    with program.create_diloco():
        program.run_loop(4)
    assert program.trained[0].max() == 0
