"""An Accelerate script decides and writes as a plain one does. Each step adds its learning rate."""

import atexit
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import accelerate
import pytest
import torch
from frameworks.script_job import ScriptJob, wait_for_file
from safetensors.torch import load_file
from torch.utils.data import DataLoader
from tqdm import tqdm

from epochfence import ConfigurationError
from epochfence.accelerate import Accelerator

BEST_EFFORT = {"best_effort_main_process": True}


class Training:
    def __init__(self, script, step_count=10, optimizer_count=1, options=None, **keywords):
        if script.group is None:
            self.accelerator = accelerate.Accelerator(cpu=True, **keywords)
        else:
            options = script.options | (options or {})
            self.accelerator = Accelerator(cpu=True, epochfence=options, **keywords)
        self.iter_epochs = getattr(self.accelerator, "iter_epochs", range)
        self.model = torch.nn.Linear(1, 1, bias=optimizer_count > 1)
        prepare, sample_count = self.accelerator.prepare, self.accelerator.num_processes
        parameters = [torch.nn.init.zeros_(each) for each in self.model.parameters()]
        _, self.loader = prepare(self.model, DataLoader(torch.ones(step_count * sample_count, 1)))
        self.optimizers = [prepare(torch.optim.SGD([each], lr=1.0)) for each in parameters]

    def run_epoch(self, run_before_step=lambda: None, run_after_step=lambda index: None):
        for batch in self.loader:
            self.accelerator.backward(-self.model(batch).mean())
            run_before_step()
            for index, optimizer in enumerate(self.optimizers):
                optimizer.step()
                run_after_step(index)
            self.model.zero_grad()

    @property
    def weight(self):
        return self.model.weight.item()


class SavedValues:
    def __init__(self, **values):
        vars(self).update(values)

    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, state):
        vars(self).update(state)


def train_with_two_optimizers(script, call):
    training = Training(script, optimizer_count=2)
    optimizers, prepare = training.optimizers, training.accelerator.prepare
    schedulers = [prepare(torch.optim.lr_scheduler.ExponentialLR(o, 0.9)) for o in optimizers]
    calls = {
        "optimizer": lambda index: optimizers[index].zero_grad(set_to_none=False),
        "parameter": lambda index: setattr([*training.model.parameters()][index], "grad", None),
        "scheduler": lambda index: schedulers[index].step(),
        "assignment": lambda index: optimizers[index].param_groups[0].update(lr=0.5),
    }
    try:
        for _ in training.iter_epochs(1):
            training.run_epoch(run_after_step=calls[call])
    except ConfigurationError as error:
        return str(error)
    return [parameter.item() for parameter in training.model.parameters()]


@pytest.mark.parametrize("call", ["optimizer", "parameter", "scheduler"])
def test_call_between_two_optimizer_steps_follows_the_first(tmp_path, call):
    job = ScriptJob(tmp_path, train_with_two_optimizers)
    assert job.run_groups(kill_steps=(4,), call=call) == [job.run_plain(call=call)]


def test_assignment_between_two_optimizer_steps_is_refused(tmp_path):
    (result,) = ScriptJob(tmp_path, train_with_two_optimizers).run_groups(call="assignment")
    assert "step all optimizers first" in result


def save_best_model(script, save_on_each_node):
    configuration = accelerate.utils.ProjectConfiguration(save_on_each_node=save_on_each_node)
    training = Training(script, project_config=configuration)
    accelerate.PartialState().local_process_index = 1
    training.accelerator.save_model(training.model, "best")
    for _ in training.iter_epochs(3):
        training.run_epoch()
        if training.weight == 10:
            training.accelerator.save_model(training.model, "best")
    return load_file("best/model.safetensors")["weight"].item()


@pytest.mark.parametrize("save_on_each_node", [False, True])
def test_restarted_process_keeps_the_best_model(tmp_path, save_on_each_node):
    job = ScriptJob(tmp_path, save_best_model)
    assert job.run_groups(kill_steps=(15,), save_on_each_node=save_on_each_node) == [10]


def read_gradients(script):
    training = Training(script)
    for _ in training.iter_epochs(1):
        training.run_epoch(lambda: training.model.weight.grad.norm())
    return training.weight


def test_script_that_reads_gradients_resumes(tmp_path):
    assert ScriptJob(tmp_path, read_gradients).run_groups(kill_steps=(4,)) == [10]


def evaluate_inside_steps(script):
    training, counts = Training(script, gradient_accumulation_steps=2), []
    accelerator, model = training.accelerator, training.model
    model.register_buffer("count", torch.zeros(()))
    validation = accelerator.prepare(DataLoader(torch.ones(2)))

    def evaluate_first_batch():
        model.count += 1
        model.eval()
        for _ in validation:
            counts.append(model.count.item())
            break
        model.train()

    for _ in training.iter_epochs(1):
        training.run_epoch(evaluate_first_batch)
    return counts


def test_evaluation_inside_a_step_uses_the_saved_buffers(tmp_path):
    repetitions = [1, 2] * 2  # The restarts of step 1 evaluate no saved step.
    expected = [0, 0, *repetitions, 2, 2, 4, 4, 6, 6, 8, 8]
    assert ScriptJob(tmp_path, evaluate_inside_steps).run_groups() == [expected]


def assign_rates(script):
    training = Training(script, step_count=60)
    for epoch in training.iter_epochs(2):
        training.optimizers[0].param_groups[0]["lr"] *= 4 if epoch else 0.25
        training.run_epoch()
        training.optimizers[0].param_groups[0]["lr"] *= 2
    return training.weight


@pytest.mark.parametrize("trigger_step", [3, 62])
def test_rollback_to_step_zero_repeats_only_the_start_of_the_first_epoch(tmp_path, trigger_step):
    job = ScriptJob(tmp_path, assign_rates)
    assert job.run_groups(rollback=(trigger_step, [0])) == [job.run_plain()]


def decay_rate_per_epoch(script, max_steps):
    training, saved = Training(script, step_count=4), SavedValues(rate=1.0)
    training.accelerator.register_for_checkpointing(saved)
    for _ in training.iter_epochs(3, max_steps=max_steps, discard_epoch_end=True):
        training.optimizers[0].param_groups[0]["lr"] = saved.rate
        training.run_epoch()
        saved.rate /= 2
    return training.weight


def test_run_that_ends_inside_an_epoch_does_not_change_later_steps(tmp_path):
    job = ScriptJob(tmp_path, decay_rate_per_epoch)
    job.run_groups(max_steps=6)
    assert job.run_groups(max_steps=12) == [4 + 2 + 1]


def stop_early(script, uses_trigger):
    """The metric improves in each whole epoch but the second, and two failures stop the job."""
    training, stopping = Training(script, step_count=15), SavedValues(failure_count=0)
    accelerator = training.accelerator
    accelerator.register_for_checkpointing(stopping)
    for _ in training.iter_epochs(8):
        training.run_epoch()
        has_improved = training.weight % 15 == 0 and training.weight != 30
        stopping.failure_count = 0 if has_improved else stopping.failure_count + 1
        if stopping.failure_count == 2:
            if not uses_trigger:
                break
            accelerator.set_trigger()
        if accelerator.check_trigger():
            break
    accelerator.end_training()
    return training.weight


@pytest.mark.parametrize("uses_trigger", [False, True])
def test_jump_to_another_epoch_stops_nothing(tmp_path, uses_trigger):
    job, keywords = ScriptJob(tmp_path, stop_early), {"uses_trigger": uses_trigger}
    results = job.run_groups(
        rollback=(47, range(31, 45)), restart_limit=not uses_trigger, **keywords
    )
    assert results == [job.run_plain(**keywords)] == [120]


def fail_once(script, handler):
    def raise_error():
        if training.weight == 4 and script.group == 1 and not script.restart_count:
            raise OSError("transient")

    training = Training(script)
    try:
        for _ in training.iter_epochs(2):
            training.run_epoch(raise_error)
    except OSError:
        if handler == "end_training":
            training.accelerator.end_training()
    else:
        return training.weight
    atexit._run_exitfuncs()  # multiprocessing omits them.
    sys.exit(1)


@pytest.mark.parametrize("handler", ["end_training", "exit"])
def test_handled_exception_does_not_finish_the_job(tmp_path, handler):
    job = ScriptJob(tmp_path, fail_once, 2)
    assert job.run_groups(restart_limit=1, handler=handler) == [20, 20]
    assert sorted(job.exit_codes) == [0, 0, 1]


def leave_loop(script):
    training = Training(script)
    for _ in tqdm(training.iter_epochs(2)):
        training.run_epoch()
        if script.group == 1:
            break
    atexit._run_exitfuncs()
    return training.weight


def test_break_without_a_later_call_finishes_the_job(tmp_path):
    assert ScriptJob(tmp_path, leave_loop, 2).run_groups() == [10, 10]


def restore_buffers(script, holds_iterator):
    training = Training(script)
    training.model.register_buffer("count", torch.zeros(()))
    iterators = [training.iter_epochs(2)]
    for _ in iterators[0] if holds_iterator else iterators.pop():
        training.run_epoch()
        break
    training.model.count += 7
    training.accelerator.save_model(training.model, "best")
    training.accelerator.end_training()
    return load_file("best/model.safetensors")["count"].item(), training.model.count.item()


@pytest.mark.parametrize("holds_iterator", [False, True])
def test_buffers_that_are_loaded_after_a_break_are_kept(tmp_path, holds_iterator):
    assert ScriptJob(tmp_path, restore_buffers).run_groups(holds_iterator=holds_iterator) == [
        [7, 7]
    ]


def count_in_buffer(script):
    training = Training(script, step_count=80)
    training.model.register_buffer("count", torch.zeros(()))
    for _ in training.iter_epochs(1):
        training.run_epoch(run_after_step=lambda _: training.model.count.add_(1))
    return training.model.count.item()


def test_buffer_update_after_an_undone_step_is_discarded(tmp_path):
    assert ScriptJob(tmp_path, count_in_buffer).run_groups(rollback=(3, [0])) == [80]


def find_main_process(script):
    training, results = Training(script, options=BEST_EFFORT), []
    accelerator = training.accelerator
    accelerator.register_save_state_pre_hook(lambda *_: results.append(accelerator.is_main_process))
    for _ in training.iter_epochs(1):
        results.append(accelerator.is_main_process)
        training.run_epoch()
        accelerator.save_state(f"checkpoint-{script.group}")
    return results


def test_step_zero_has_a_main_process_and_each_writer_is_one(tmp_path):
    assert ScriptJob(tmp_path, find_main_process, 2).run_groups() == [[True, True], [False, True]]


def clip_on_one_group(script):
    def clip_gradients():
        if script.group == 1 and training.weight < 1:
            training.accelerator.clip_grad_norm_(training.model.parameters(), 0.3)

    training = Training(script)
    for _ in training.iter_epochs(1):
        training.run_epoch(clip_gradients)
    return training.weight


def test_step_is_clipped_if_any_group_clips_it(tmp_path):
    expected = pytest.approx(4 * 0.3 + 6, rel=1e-5)
    assert ScriptJob(tmp_path, clip_on_one_group, 2).run_groups(kill_steps=(2,)) == [expected] * 2


def edit_gradient(script, optimizer_count):
    training = Training(script, optimizer_count=optimizer_count)
    with pytest.raises(ConfigurationError) as error:
        for _ in training.iter_epochs(1):
            training.run_epoch(lambda: training.model.weight.grad.data.clamp_(-0.5, 0.5))
    Path(f"refused-{script.group}").touch()
    wait_for_file(f"refused-{1 - script.group}")
    return str(error.value)


@pytest.mark.parametrize("optimizer_count", [1, 2])
def test_edit_of_the_local_gradient_is_refused(tmp_path, optimizer_count):
    message, _ = ScriptJob(tmp_path, edit_gradient, 2).run_groups(optimizer_count=optimizer_count)
    assert "register_step_pre_hook" in message


def call_collectives(script):
    training = Training(script)
    accelerator, value = training.accelerator, torch.ones(1)
    validation = accelerator.prepare(DataLoader(torch.arange(6.0), 6))
    for _ in training.iter_epochs(1):
        training.run_epoch()
        for collective in (accelerator.gather, accelerator.gather_for_metrics, accelerator.reduce):
            with pytest.raises(ConfigurationError, match="only one group's samples"):
                collective(value)
        for batch in validation:
            samples = accelerator.gather_for_metrics(accelerator.pad_across_processes(batch))
            mean = samples.mean()
            for collective in (accelerator.gather, accelerator.reduce, accelerate.utils.reduce):
                with pytest.raises(ConfigurationError, match="without a division by num_processes"):
                    collective(value)
        with pytest.raises(ConfigurationError, match="process_index"):
            accelerator.gather(samples[accelerator.process_index :: accelerator.num_processes])
    return mean.item()


def test_collectives_take_only_values_of_all_samples(tmp_path):
    assert ScriptJob(tmp_path, call_collectives, 2).run_groups() == [2.5, 2.5]


def count_processes(script, trains):
    training = Training(script)
    for _ in training.iter_epochs(1) if trains else ():
        training.run_epoch()
    return training.accelerator.num_processes


EMPTY_DISK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="neither the service nor group 1 knows the job"
)


@pytest.mark.parametrize("group", [0, pytest.param(1, marks=EMPTY_DISK)])
def test_process_count_survives_the_loss_of_the_service_log(tmp_path, group):
    first, second = tmp_path / "first", tmp_path / "second"
    first.mkdir()
    ScriptJob(first, count_processes).run_groups(trains=True)
    shutil.copytree(first / "members", second / "members")
    assert ScriptJob(second, count_processes, 2).run_groups(trains=False)[group] == 1


def change_accumulation(script):
    training = Training(script)
    with pytest.raises(ConfigurationError) as error:
        for _ in training.iter_epochs(2):
            training.run_epoch()
            training.accelerator.gradient_accumulation_steps = 2
    return str(error.value)


def test_change_of_the_accumulation_is_refused(tmp_path):
    (message,) = ScriptJob(tmp_path, change_accumulation).run_groups()
    assert "changing gradient_accumulation_steps from 1" in message


def prepare_file(script):
    accelerator, path = Accelerator(cpu=True), Path("samples")
    if script.group:
        wait_for_file(path)
        Path("started").touch()
    with accelerator.main_process_first(), accelerator.local_main_process_first():
        if not path.exists():
            path.write_text("incomplete")
            wait_for_file("started")
            time.sleep(0.5)
            path.write_text("complete")
    return path.read_text()


def test_groups_enter_main_process_first_in_turn(tmp_path):
    assert ScriptJob(tmp_path, prepare_file, 2).run_groups() == ["complete"] * 2


def prepare_during_training(script):
    training = Training(script, step_count=2)
    if script.restart_count:
        with training.accelerator.main_process_first():
            Path("preparing").touch()
            wait_for_file("trained")
        return
    for _ in training.iter_epochs(1000):
        training.run_epoch()
        if script.group == 2 and training.accelerator.sync_gradients:
            Path("killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        if not Path("killed").exists():
            continue
        wait_for_file("preparing")
        with training.accelerator.main_process_first():
            Path("trained").touch()
        training.accelerator.set_trigger()
        training.accelerator.check_trigger()


def test_preparation_of_a_restarted_group_blocks_no_training_group(tmp_path):
    job = ScriptJob(tmp_path, prepare_during_training, 3, min_replicas=2)
    job.run_groups(restart_limit=1)
    assert sorted(job.exit_codes) == [-signal.SIGKILL, 0, 0, 0]


def wait_for_spare(script):
    """One contributor leaves, and the other stays until the spare has replaced it."""
    Path(f"reached-{script.group}").touch()
    try:
        Path("first").touch(exist_ok=False)
    except FileExistsError:
        for group in range(3):
            wait_for_file(f"reached-{group}")


def break_with_spare(script):
    training = Training(script)
    for _ in training.iter_epochs(2):
        for batch in training.loader:
            training.accelerator.backward(-training.model(batch).mean())
            training.optimizers[0].step()
            training.model.zero_grad()
            if training.weight >= 5:
                break
        if training.weight >= 5:
            wait_for_spare(script)
            break
    return training.weight


def test_promoted_spare_leaves_on_the_step_of_the_others(tmp_path):
    job = ScriptJob(tmp_path, break_with_spare, 3, min_replicas=2, contributors=2)
    assert job.run_groups() == [5, 5, 5]


def gather_after_evaluation(script):
    def gather_results(_):
        texts = [str(batch.item()) for batch in validation]
        results.append(accelerator.gather_for_metrics(texts))
        with pytest.raises(ConfigurationError, match="of a training batch"):
            accelerator.gather_for_metrics(torch.ones(1))

    def gather_training_values():
        with pytest.raises(ConfigurationError, match="of a training batch"):
            accelerator.gather_for_metrics(["sample"])

    training, results = Training(script, step_count=2), []
    accelerator = training.accelerator
    validation = accelerator.prepare(DataLoader(torch.arange(2)))
    for _ in training.iter_epochs(1):
        training.run_epoch(gather_training_values, gather_results)
    return results


def test_objects_of_an_evaluation_inside_an_epoch_are_gathered(tmp_path):
    expected = [["0", "1"]] * (2 + 2)  # Two warm-ups check the new job.
    assert ScriptJob(tmp_path, gather_after_evaluation).run_groups() == [expected]


def use_loaders(script):
    training = Training(script, step_count=2)
    accelerator, loader = training.accelerator, training.loader
    second = accelerator.prepare(DataLoader(torch.ones(8, 1)))
    validation = iter(second)
    for epoch in training.iter_epochs(2):
        if epoch == 0:
            training.run_epoch(torch.no_grad()(lambda: next(validation)))
            assert sum(len(batch) for batch in loader) == 4
            with pytest.raises(ConfigurationError, match=r"is 2, but .* all 4 batches"):
                len(loader)
            continue
        for batch in loader:
            batches = iter(second)
            with pytest.raises(ConfigurationError, match="second prepared DataLoader"):
                accelerator.backward(training.model(batch + next(batches)).sum())
            del batches
            accelerator.backward(training.model(batch).sum())
            training.optimizers[0].step()
    return loader.total_batch_size, second.total_batch_size, len([*second]), len(second)


def test_loader_is_refused_where_its_batches_differ_from_those_under_ddp(tmp_path):
    assert ScriptJob(tmp_path, use_loaders, 2).run_groups() == [[2, 1, 8, 8]] * 2


def average_after_training(script, reads_length_first):
    def compute_mean(loader):
        length = len(loader) if reads_length_first else None
        return sum(batch.item() for batch in loader) / (length or len(loader))

    training = Training(script, step_count=2)
    for _ in training.iter_epochs(1):
        training.run_epoch()
    with pytest.raises(ConfigurationError, match="second prepared DataLoader"):
        compute_mean(training.loader)
    return compute_mean(training.accelerator.prepare(DataLoader(training.loader.dataset)))


@pytest.mark.parametrize("reads_length_first", [False, True])
def test_mean_of_a_pass_after_the_loop_needs_a_second_loader(tmp_path, reads_length_first):
    job = ScriptJob(tmp_path, average_after_training, 2)
    assert job.run_groups(reads_length_first=reads_length_first) == [1, 1]


def train_second_accelerator(script):
    first = Training(script, step_count=2)
    for _ in first.iter_epochs(1):
        first.run_epoch()
    first.accelerator.save_model(first.model, "final")
    second = Training(script, step_count=2)
    with pytest.raises(ConfigurationError, match="second Trainer or Accelerator"):
        second.iter_epochs(2)
    second.accelerator.save_model(second.model, "final")
    return first.weight, second.weight, load_file("final/model.safetensors")["weight"].item()


def test_second_accelerator_may_save_but_not_train(tmp_path):
    assert ScriptJob(tmp_path, train_second_accelerator).run_groups() == [[2, 0, 0]]


def log_losses(script, first_call, is_copy=True):
    class Tracker(accelerate.tracking.GeneralTracker):
        name, requires_logging_directory, tracker = "entries", False, None

        def log(self, values, step):
            entries.extend((name, step, value) for name, value in values.items())

    training, entries = Training(script, step_count=6, log_with=Tracker()), []
    accelerator = training.accelerator
    accelerator.init_trackers("test")
    validation = accelerator.prepare(DataLoader(torch.ones(1)))
    for _ in training.iter_epochs(1):
        for batch in training.loader:
            accelerator.backward(loss := -training.model(batch).mean())
            loss = loss.clone() if is_copy else loss
            training.optimizers[0].step()
            if first_call:
                print(accelerator.mean_loss if first_call == "mean_loss" else [*validation])
            accelerator.log({"own": loss.item()}, accelerator.completed_steps)
            accelerator.log({"mean": accelerator.mean_loss}, accelerator.completed_steps)
    return entries


LOSS_ENTRIES = [[name, step, 1 - step] for step in (4, 5, 6) for name in ("own", "mean")]


@pytest.mark.parametrize("first_call", [None, "mean_loss", "evaluation"])
def test_loss_of_a_dry_run_is_not_logged(tmp_path, first_call):
    (entries,) = ScriptJob(tmp_path, log_losses).run_groups(kill_steps=(4,), first_call=first_call)
    assert entries == LOSS_ENTRIES[1:]


def test_loss_tensor_of_a_dry_run_gets_the_saved_value(tmp_path):
    job = ScriptJob(tmp_path, log_losses)
    assert job.run_groups(kill_steps=(4,), first_call="evaluation", is_copy=False) == [LOSS_ENTRIES]


def wait_for_start(script):
    Path(f"started-{script.group}").touch()
    for group in range(3):
        wait_for_file(f"started-{group}")


def count_steps_with_spare(script, last_step):
    """The spare jumps from its warm-up to `last_step`, once a contributor has left there."""
    training, saved = Training(script, step_count=4), SavedValues(step_count=0)
    accelerator = training.accelerator
    accelerator.register_for_checkpointing(saved)
    for _ in training.iter_epochs(3):
        wait_for_start(script)
        for batch in training.loader:
            accelerator.backward(-training.model(batch).mean())
            training.optimizers[0].step()
            saved.step_count += accelerator.sync_gradients
            if accelerator.completed_steps >= last_step:
                break
        if accelerator.completed_steps >= last_step:
            wait_for_spare(script)
            break
    return saved.step_count


@pytest.mark.parametrize("last_step", [3, 6])
def test_group_that_jumps_to_the_last_step_runs_its_epilogue(tmp_path, last_step):
    job = ScriptJob(tmp_path, count_steps_with_spare, 3, min_replicas=2, contributors=2)
    assert job.run_groups(last_step=last_step) == [last_step] * 3


def read_output_of_main_process(script):
    training, results = Training(script, step_count=2, options=BEST_EFFORT), []
    accelerator = training.accelerator

    @accelerator.on_main_process
    def write_output():
        time.sleep(0.3)
        with Path("output").open("a") as file:
            file.write(str(script.group))

    def exchange_output():
        write_output()
        accelerator.wait_for_everyone()
        results.append(Path("output").read_text())
        accelerator.wait_for_everyone()

    for _ in training.iter_epochs(2):
        training.run_epoch()
        exchange_output()
        if script.group:  # Calls without a partner end once the other group goes on.
            assert not accelerator.is_main_process
            accelerator.wait_for_everyone()
    exchange_output()
    return results


def test_wait_for_everyone_follows_the_write_of_the_main_process(tmp_path):
    job = ScriptJob(tmp_path, read_output_of_main_process, 2)
    assert job.run_groups() == [["0", "00", "000"]] * 2


def pause_main_process(script):
    """Group 0 is paused from the end of step 2 until group 1 has written step 4."""
    training = Training(script, step_count=2, options=BEST_EFFORT)
    accelerator = training.accelerator
    Path(f"pid-{script.group}").write_text(str(os.getpid()))
    wait_for_start(script)
    for _ in training.iter_epochs(3):
        training.run_epoch()
        if Path("continued").exists():
            continue
        position = script.group, training.weight
        accelerator.wait_for_everyone()
        if position == (0, 2):
            os.kill(os.getpid(), signal.SIGSTOP)
        if accelerator.is_main_process:
            Path(f"step-{training.weight:g}-group-{script.group}").touch()
        if position == (0, 2):
            Path("continued").touch()
        if position == (1, 4):
            os.kill(int(Path("pid-0").read_text()), signal.SIGCONT)
            wait_for_file("continued")


def test_paused_main_process_is_replaced(tmp_path):
    ScriptJob(tmp_path, pause_main_process, 3, min_replicas=2).run_groups()
    names = {path.name for path in tmp_path.glob("step-[24]-group-[01]")}
    assert names == {"step-2-group-1", "step-4-group-1"}


def read_gradients_after_step(script):
    def corrupt_gradient(gradient):
        return gradient * (factors.pop() if factors and training.weight == 5 else 1)

    def record_gradient(_):
        gradients.setdefault(training.weight, training.model.weight.grad.item())

    training = Training(script, options={"gradient_independent_state": True})
    gradients, factors = {}, [torch.nan] * (script.group is not None)
    training.model.weight.register_hook(corrupt_gradient)
    for _ in training.iter_epochs(1):
        training.run_epoch(run_after_step=record_gradient)
    return [*gradients.items()], factors


def test_gradients_are_readable_until_zero_grad(tmp_path):
    job = ScriptJob(tmp_path, read_gradients_after_step)
    gradients, factors = job.run_plain()
    assert job.run_groups() == [[[[0, 0], *gradients], factors]]  # A warm-up exposes zeros.


def train_with_two_losses(script):
    accelerator = (
        accelerate.Accelerator(cpu=True) if script.group is None else Accelerator(cpu=True)
    )
    model = torch.nn.Linear(1 << 15, 1, bias=False)  # Large enough to be streamed.
    optimizer = torch.optim.SGD([torch.nn.init.zeros_(model.weight)], lr=1.0)
    loader = DataLoader(torch.ones(6 * accelerator.num_processes, 1 << 15))
    model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
    for _ in getattr(accelerator, "iter_epochs", range)(1):
        for batch in loader:
            for factor in (1, 2) if model.weight[0, 0] >= 2 else (1,):
                accelerator.backward(-factor * model(batch).sum())
            optimizer.step()
            optimizer.zero_grad()
    return model.weight.unique().tolist()


def test_batch_may_have_several_backward_calls(tmp_path):
    job = ScriptJob(tmp_path, train_with_two_losses, 2)
    assert job.run_groups() == [job.run_plain()] * 2


def train_with_chained_scheduler(script):
    training, schedulers = Training(script), torch.optim.lr_scheduler
    parts = [schedulers.ExponentialLR(training.optimizers[0].optimizer, 0.9) for _ in range(2)]
    scheduler = training.accelerator.prepare(schedulers.ChainedScheduler(parts))
    for _ in training.iter_epochs(1):
        training.run_epoch(run_after_step=lambda _: scheduler.step())
    return training.weight


def test_chained_scheduler_steps(tmp_path):
    job = ScriptJob(tmp_path, train_with_chained_scheduler)
    assert job.run_groups(kill_steps=(4,)) == [job.run_plain()]


def save_through_link(script):
    Path("link").symlink_to("target")
    Training(script).accelerator.save(7, "link")
    return Path("link").is_symlink(), Path("target").exists() and torch.load("target")


def test_save_writes_the_target_of_a_symbolic_link(tmp_path):
    job = ScriptJob(tmp_path, save_through_link)
    assert job.run_groups() == [job.run_plain()]


def save_state_in_volume(script):
    (volume := Path("root", "volume").absolute()).mkdir(parents=True)
    access = os.access  # Permissions do not restrict the superuser.
    os.access = lambda path, *arguments, **keywords: (
        path != volume.parent and access(path, *arguments, **keywords)
    )
    Training(script).accelerator.save_state(volume)
    return os.listdir(volume.parent), (volume / "model.safetensors").exists()


def test_save_state_writes_nothing_into_a_read_only_parent(tmp_path):
    job = ScriptJob(tmp_path, save_state_in_volume)
    assert job.run_groups() == [job.run_plain()]
