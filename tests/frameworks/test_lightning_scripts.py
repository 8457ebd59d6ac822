"""Lightning's metrics, decisions and checkpoints through faults. Each step adds 1 to the weight."""

import os
import signal
import time
from pathlib import Path

import lightning
import pytest
import torch
import torchmetrics
from frameworks.script_job import (
    ScriptJob,
    each_callback_mode,
    roll_back_during_update,
    wait_for_file,
)
from jobs.known_issues import check_promise, parametrize_trigger
from lightning.pytorch.callbacks import (
    EarlyStopping,
    LambdaCallback,
    LearningRateMonitor,
    ModelCheckpoint,
)
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.plugins.io import TorchCheckpointIO
from torch.utils.data import DataLoader

from epochfence import ConfigurationError
from epochfence.lightning import EpochfenceStrategy


class Module(lightning.LightningModule):
    def __init__(self, compute_error=lambda weight: abs(weight - 14)):
        super().__init__()
        self.weight, self.compute_error = torch.nn.Parameter(torch.zeros(())), compute_error

    def observe_batch(self, batch):
        pass

    def training_step(self, batch, _):
        self.observe_batch(batch)
        return -self.weight

    def validation_step(self, batch, _):
        self.log("error", float(self.compute_error(self.weight.item())))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1.0)


def fit_module(script, module, sample_count=10, ckpt_path=None, options=None, **arguments):
    options = script.options | (options or {})
    trainer = lightning.Trainer(
        strategy="auto" if script.group is None else EpochfenceStrategy(**options),
        enable_progress_bar=False,
        enable_model_summary=False,
        num_sanity_val_steps=0,
        **{"logger": False, "use_distributed_sampler": False} | arguments,
    )
    loaders = DataLoader(torch.arange(float(sample_count))), DataLoader(torch.ones(1))
    trainer.fit(module, *loaders, ckpt_path=ckpt_path)
    return trainer


def describe_checkpoints(callback):
    state = torch.load(callback.best_model_path)["state_dict"]
    return {
        "best": [Path(callback.best_model_path).name, callback.best_model_score.item()],
        "state": {name: value.item() for name, value in state.items()},
        "scores": {Path(p).name: score.item() for p, score in callback.best_k_models.items()},
        "files": sorted(path.name for path in Path().glob("output*/*.ckpt")),
    }


def keep_best(script, stop_step=None, has_process_directory=False):
    def request_stop(trainer, *_):
        trainer.should_stop |= trainer.global_step == stop_step and not script.group

    callback = ModelCheckpoint(
        f"output{has_process_directory * script.restart_count}", monitor="error"
    )
    callbacks = [callback, LambdaCallback(on_train_batch_end=request_stop)]
    fit_module(script, Module(), max_epochs=8, callbacks=callbacks)
    return describe_checkpoints(callback)


def test_best_checkpoint_of_a_stop_survives_the_resume(tmp_path):
    job = ScriptJob(tmp_path, keep_best)
    assert job.run_groups(stop_step=13) == job.run_groups() == [job.run_plain(stop_step=13)]


def test_stop_of_one_group_leaves_each_group_its_best_checkpoint(tmp_path):
    for result in ScriptJob(tmp_path, keep_best, 2).run_groups(stop_step=13):
        assert result["best"][1] <= 1
        assert (tmp_path / "output0" / result["best"][0]).exists()


def test_process_with_another_directory_keeps_the_best_score(tmp_path):
    job = ScriptJob(tmp_path, keep_best)
    assert job.run_groups(kill_steps=(15,), has_process_directory=True) == [job.run_plain()]


def diverge_after_rollback(script):
    def compute_error(weight):
        return weight if weight > 10 and script.is_rolled_back else -weight

    callback = ModelCheckpoint("output", monitor="error")
    fit_module(script, Module(compute_error), max_epochs=8, callbacks=[callback])
    return describe_checkpoints(callback)["state"]


def test_rollback_restores_the_best_checkpoint_of_its_step(tmp_path):
    job = ScriptJob(tmp_path, diverge_after_rollback)
    assert job.run_groups(rollback=(22, range(11, 20))) == [{"weight": 10}]


def keep_all(script):
    filename = "{step}-{error:.20f}"
    callback = ModelCheckpoint(
        "output", filename, monitor="error", save_top_k=-1, save_on_train_epoch_end=False
    )
    module = Module(lambda weight: weight**1.7 % 1)
    fit_module(script, module, max_steps=200, val_check_interval=1, callbacks=[callback])
    return describe_checkpoints(callback)


def test_list_of_all_checkpoints_may_exceed_the_state(tmp_path):
    job = ScriptJob(tmp_path, keep_all)
    assert job.run_groups(kill_steps=(190,)) == [job.run_plain()]


def share_directory(script):
    callbacks = [ModelCheckpoint("output", monitor="error"), ModelCheckpoint("output")]
    callbacks.append(ModelCheckpoint("output", "fixed", save_top_k=-1, every_n_train_steps=8))
    fit_module(script, Module(), max_epochs=3, callbacks=callbacks)
    return describe_checkpoints(callbacks[0])


def test_repeated_names_get_version_suffixes(tmp_path):
    job = ScriptJob(tmp_path, share_directory)
    assert job.run_groups(kill_steps=(16,)) == [job.run_plain()]


def validate_inside_steps(script):
    class BufferModule(Module):
        def observe_batch(self, batch):
            self.total += batch.item()

    def compute_error(weight):
        totals[weight] = module.total.item()
        return abs(weight - 2)

    totals, module = {}, BufferModule(compute_error)
    module.register_buffer("total", torch.zeros(()))
    callback = ModelCheckpoint("output", monitor="error")
    arguments = {"accumulate_grad_batches": 2, "val_check_interval": 5, "callbacks": [callback]}
    fit_module(script, module, 20, max_epochs=1, **arguments)
    return [*totals.values()], describe_checkpoints(callback)["state"]


def test_validation_inside_a_step_uses_the_saved_buffers(tmp_path):
    expected = [[sum(range(8)) / 2, sum(range(20)) / 2], {"weight": 2, "total": sum(range(8)) / 2}]
    assert ScriptJob(tmp_path, validate_inside_steps, 2).run_groups() == [expected] * 2


def update_buffers_in_epilogue(script):
    class BufferModule(Module):
        def on_train_batch_end(self, *_):
            self.average.lerp_(self.weight.detach(), 0.5)

        def on_validation_epoch_end(self):
            self.threshold.copy_(self.average)

    module, callback = BufferModule(), ModelCheckpoint("output", monitor="error")
    for name in ("average", "threshold"):
        module.register_buffer(name, torch.zeros(()))
    fit_module(script, module, max_epochs=8, callbacks=[callback, EarlyStopping("error", 0, 1)])
    return module.threshold.item(), describe_checkpoints(callback)


def test_buffers_of_an_epilogue_reach_validations_checkpoints_and_an_early_stop(tmp_path):
    job = ScriptJob(tmp_path, update_buffers_in_epilogue)
    assert job.run_groups(kill_steps=(10,)) == [job.run_plain()]


def unfreeze_parameter(script):
    class FreezingModule(Module):
        def on_train_epoch_start(self):
            self.backbone.requires_grad = False

        def training_step(self, batch, batch_index):
            self.backbone.requires_grad |= batch_index == 2
            return -self.weight - self.backbone

    module = FreezingModule()
    module.backbone = torch.nn.Parameter(torch.zeros(()))
    fit_module(script, module, max_epochs=1)
    return module.backbone.item()


def test_restart_does_not_freeze_a_parameter_again(tmp_path):
    job = ScriptJob(tmp_path, unfreeze_parameter)
    assert job.run_groups(kill_steps=(4,)) == [job.run_plain()] == [8]


def call_collectives(script):
    class CollectiveModule(Module):
        def on_train_epoch_end(self):
            with pytest.raises(ConfigurationError, match="all_gather in training"):
                self.all_gather(1.0)
            with pytest.raises(ConfigurationError, match="sync_dist=True for 'count'"):
                self.log("count", 1.0, sync_dist=True)

    return fit_module(script, CollectiveModule(), max_epochs=1).global_step


def test_collectives_of_training_values_are_refused(tmp_path):
    assert ScriptJob(tmp_path, call_collectives, 2).run_groups() == [5, 5]


def log_epoch_means(script):
    class LoggingModule(Module):
        def observe_batch(self, batch):
            self.log("sample", batch.item(), on_step=False, on_epoch=True)
            if batch.item() % 4:
                self.log("conditional", batch.item() ** 2, on_step=False, on_epoch=True)
            self.log(f"parity_{batch.item() % 2}", batch.item(), on_step=False, on_epoch=True)

        def on_train_batch_end(self, outputs, batch, batch_index):
            index = batch_index // 2 if script.group is None else batch_index
            self.log("index", float(index), on_step=False, on_epoch=True)

        def on_train_epoch_end(self):
            self.log("constant", 1.0)

    options = {"batch_independent_metrics": ["index"]}
    trainer = fit_module(script, LoggingModule(lambda _: 0), 20, options=options, max_epochs=1)
    return {name: value.item() for name, value in trainer.logged_metrics.items()}


def test_epoch_means_cover_all_groups_and_processes(tmp_path):
    job = ScriptJob(tmp_path, log_epoch_means, 2)
    assert job.run_groups(kill_steps=(6,)) == [pytest.approx(job.run_plain())] * 2


def log_metric_object(script):
    class MetricModule(Module):
        def observe_batch(self, batch):
            self.mean(batch)
            self.log("mean", self.mean)

        def on_validation_start(self):
            with pytest.raises(ConfigurationError, match="over training batches"):
                self.mean.compute()
            self.mean.reset()

        def validation_step(self, batch, _):
            self.mean(batch)
            self.log("validation_mean", self.mean)

    module = MetricModule()
    module.mean = torchmetrics.MeanMetric()
    trainer = fit_module(script, module, max_epochs=2)
    return {name: value.item() for name, value in trainer.logged_metrics.items()}


def test_metric_object_is_averaged_per_step_and_refuses_a_local_total(tmp_path):
    expected = {"mean": 8.5, "validation_mean": 1}
    assert ScriptJob(tmp_path, log_metric_object, 2).run_groups() == [expected] * 2


def stop_after_min_epochs(script):
    module, callback = Module(lambda w: 1 if w == 20 else -w), EarlyStopping("error", patience=1)
    return fit_module(script, module, min_epochs=4, max_epochs=8, callbacks=[callback]).global_step


def test_pending_early_stop_survives_a_kill(tmp_path):
    job = ScriptJob(tmp_path, stop_after_min_epochs)
    assert job.run_groups(kill_steps=(25,)) == [job.run_plain()] == [40]


def request_early_stop(script, **arguments):
    def request_stop(trainer, *_):
        trainer.should_stop |= trainer.global_step == 5

    callbacks = [LambdaCallback(on_train_batch_end=request_stop)]
    return fit_module(script, Module(), max_epochs=4, callbacks=callbacks, **arguments).global_step


@pytest.mark.parametrize("limit", [{"min_epochs": 2}, {"min_steps": 20}])
def test_deferred_stop_ends_only_one_run(tmp_path, limit):
    job = ScriptJob(tmp_path, request_early_stop)
    assert job.run_groups(kill_steps=(20,), **limit) == [20]
    assert job.run_groups(**limit) == [40]


def reduce_rate_on_plateau(script):
    class PlateauModule(Module):
        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, "min", 0.5, 0)
            return [optimizer], [{"scheduler": scheduler, "monitor": "error"}]

    fit_module(script, module := PlateauModule(abs), max_epochs=3, val_check_interval=6)
    return module.weight.item()


def test_monitored_metric_survives_a_kill(tmp_path):
    job = ScriptJob(tmp_path, reduce_rate_on_plateau)
    assert job.run_groups(kill_steps=(18,)) == [job.run_plain()] == [25]


def receive_sigterm(script, signal_step=None):
    def send_signal(trainer, *_):
        if trainer.global_step == signal_step:
            os.kill(os.getpid(), signal.SIGTERM)
        if signal_step and trainer.global_step >= signal_step:
            time.sleep(0.2)

    callback = LambdaCallback(on_train_batch_start=send_signal)
    try:
        return fit_module(script, Module(), max_epochs=20, callbacks=[callback]).global_step
    except SystemExit as error:
        return type(error).__name__


def test_sigterm_drains_the_group(tmp_path):
    job = ScriptJob(tmp_path, receive_sigterm)
    assert job.run_groups(signal_step=3) == ["MemberReleased"]
    assert job.run_groups() == [200]


def change_accumulation(script):
    def assign_count(trainer, _):
        trainer.accumulate_grad_batches = 2 - trainer.current_epoch

    arguments = {"accumulate_grad_batches": 2, "max_epochs": 2}
    with pytest.raises(ConfigurationError) as error:
        callback = LambdaCallback(on_train_epoch_start=assign_count)
        fit_module(script, Module(), callbacks=[callback], **arguments)
    return str(error.value)


def test_change_of_the_accumulation_is_refused(tmp_path):
    (message,) = ScriptJob(tmp_path, change_accumulation).run_groups()
    assert "changing accumulate_grad_batches from 2" in message


def prepare_file(script):
    class PreparingModule(Module):
        def prepare_data(self):
            if not path.exists():
                path.write_text("incomplete")
                wait_for_file("started-1")
                time.sleep(1)
                path.write_text("complete")

        def setup(self, stage):
            self.content = path.read_text()

    path = Path("samples")
    if script.group:
        wait_for_file(path)
    Path(f"started-{script.group}").touch()
    fit_module(script, module := PreparingModule(), max_epochs=1)
    return module.content


def test_groups_prepare_data_in_turn(tmp_path):
    assert ScriptJob(tmp_path, prepare_file, 2).run_groups() == ["complete"] * 2


def save_before_fit(script):
    trainer = lightning.Trainer(strategy=EpochfenceStrategy(), logger=False)
    trainer.strategy.connect(Module())
    trainer.save_checkpoint("initial.ckpt")
    return torch.load("initial.ckpt")["state_dict"]["weight"].item()


def test_connected_module_is_saved_without_fit(tmp_path):
    assert ScriptJob(tmp_path, save_before_fit).run_groups() == [0]


def rotate_with_plugin(script):
    class TwoFileIO(TorchCheckpointIO):
        def save_checkpoint(self, checkpoint, path, storage_options=None):
            super().save_checkpoint(checkpoint, path)
            Path(f"{path}.weights").touch()

        def remove_checkpoint(self, path):
            os.remove(path)
            os.remove(f"{path}.weights")

    callback = ModelCheckpoint("output", "{step}")
    fit_module(script, Module(), max_steps=20, callbacks=[callback], plugins=[TwoFileIO()])
    return sorted(path.name for path in Path("output").glob("step*"))


def test_rotation_uses_the_checkpoint_plugin(tmp_path):
    expected = ["step=20.ckpt", "step=20.ckpt.weights"]
    assert ScriptJob(tmp_path, rotate_with_plugin, 2).run_groups() == [expected] * 2


def report_undone_step(script):
    class ReportingModule(Module):
        def optimizer_step(self, *arguments):
            open_hooks.append("optimizer_step")
            super().optimizer_step(*arguments)
            self.log("constant", 1.0, on_epoch=True)
            open_hooks.pop()

        def on_train_batch_end(self, *_):
            was_training = self.training
            self.eval()
            self.logger.log_metrics({"probe": 1}, self.global_step)
            self.trainer.save_checkpoint("last.ckpt")
            self.train(was_training)

    def corrupt_gradient(gradient):
        return gradient * (factors.pop() if factors and module.weight == 1 else 1)

    module, open_hooks, factors = ReportingModule(), [], [torch.nan]
    module.weight.register_hook(corrupt_gradient)
    roll_back_during_update(module.weight, 3)
    options = {"batch_independent_metrics": ["constant"]}
    fit_module(script, module, options=options, max_steps=5, logger=CSVLogger("logs"))
    return module.training, open_hooks, torch.load("last.ckpt")["state_dict"]["weight"].item()


@each_callback_mode
def test_undone_step_interrupts_no_hook(tmp_path, is_speculative):
    job = ScriptJob(tmp_path, report_undone_step)
    assert job.run_groups(is_speculative=is_speculative) == [[True, [], 5]]


def log_batch_after_step(script):
    class RecordingLogger(CSVLogger):
        def log_metrics(self, metrics, step):
            entries.extend([step, *item] for item in metrics.items() if item[0] != "epoch")

    class LoggingModule(Module):
        def observe_batch(self, batch):
            self.log("before", batch.item())

        def on_train_batch_end(self, outputs, batch, batch_index):
            self.log("after", batch.item())
            self.logger.log_metrics({"direct": batch.item()}, batch_index)

    entries, logger = [], RecordingLogger("logs")
    fit_module(script, LoggingModule(), max_steps=5, logger=logger, log_every_n_steps=1)
    return sorted(entries)


def test_logger_gets_no_value_of_a_dry_run(tmp_path):
    expected = [[3, "before", 3], *([4, name, 4] for name in ("after", "before", "direct"))]
    assert ScriptJob(tmp_path, log_batch_after_step).run_groups(kill_steps=(4,)) == [expected]


def log_epoch_start(script):
    class CountingModule(Module):
        def on_train_epoch_start(self):
            self.log("epoch_count", self.epoch_count.add_(1).item())
            self.log(f"weight_{self.weight.item()}", self.weight.item())

    module = CountingModule()
    module.register_buffer("epoch_count", torch.zeros(()))
    trainer = fit_module(script, module, options={"idempotent_start_hooks": True}, max_epochs=3)
    return {
        name: value.item()
        for name, value in trainer.logged_metrics.items()
        if name not in ("weight_0.0", "weight_10.0")  # Those of an earlier process's epochs.
    }


@pytest.mark.parametrize("fault", [{"kill_steps": (24,)}, {"rollback": (12, range(1, 10))}])
def test_values_of_an_epoch_start_survive_a_fault(tmp_path, fault):
    job = ScriptJob(tmp_path, log_epoch_start)
    assert job.run_groups(**fault) == [job.run_plain()]


def log_gradients(script, batches_per_group):
    class RecordingLogger(CSVLogger):
        def log_metrics(self, metrics, step):
            if "gradient" in metrics:
                gradients[step] = metrics["gradient"]

    class GradientModule(Module):
        def training_step(self, batch, _):
            return -self.weight * batch.item()

        def on_train_batch_end(self, *_):
            self.log("gradient", self.weight.grad.item())

    gradients, arguments = {}, {"logger": RecordingLogger("logs"), "log_every_n_steps": 1}
    arguments["accumulate_grad_batches"] = batches_per_group
    arguments["options"] = {"gradient_independent_state": True}
    fit_module(script, module := GradientModule(), 20, max_epochs=1, **arguments)
    return module.weight.item(), sorted(gradients.values(), reverse=True)


def test_batch_end_hook_sees_the_mean_gradient(tmp_path):
    job = ScriptJob(tmp_path, log_gradients, 2)
    assert job.run_groups(batches_per_group=1) == [job.run_plain(batches_per_group=2)] * 2


def test_repeated_batch_end_hook_can_read_gradients_and_logs_none(tmp_path):
    job = ScriptJob(tmp_path, log_gradients)
    weight, gradients = job.run_plain(batches_per_group=2)
    assert job.run_groups(kill_steps=(4,), batches_per_group=2) == [[weight, gradients[4:]]]


def derive_value_from_epoch_start(script):
    class ScheduleModule(Module):
        def on_train_epoch_start(self):
            self.offset = 100 * self.current_epoch + self.global_step

    module = ScheduleModule(lambda _: module.offset)
    return fit_module(script, module, max_epochs=2).callback_metrics["error"].item()


def test_repeated_epoch_start_gets_the_counters_of_its_epoch(tmp_path):
    job = ScriptJob(tmp_path, derive_value_from_epoch_start)
    assert job.run_groups(kill_steps=(15,)) == [job.run_plain()]


def count_in_callback(script, first_step, loads_by_update):
    class CountingCallback(lightning.Callback):
        def __init__(self):
            self.counts = {}

        def on_train_batch_end(self, trainer, *_):
            if trainer.global_step >= first_step:
                key = str(trainer.current_epoch)
                self.counts[key] = self.counts.get(key, 0) + 1

        def state_dict(self):
            return self.counts

        def load_state_dict(self, state):
            self.counts = {**self.counts, **state} if loads_by_update else state

    fit_module(script, Module(), max_epochs=3, callbacks=[callback := CountingCallback()])
    return callback.counts


@pytest.mark.parametrize("loads_by_update", [False, True])
@pytest.mark.parametrize("first_step", [1, 10])
def test_rollback_drops_the_later_keys_of_a_callback(tmp_path, first_step, loads_by_update):
    job = ScriptJob(tmp_path, count_in_callback)
    keywords = {"first_step": first_step, "loads_by_update": loads_by_update}
    results = job.run_groups(
        rollback=(13, range(2, 10)), restart_limit=int(loads_by_update), **keywords
    )
    assert results == [job.run_plain(**keywords)]


def resume_from_last(script):
    module = Module()
    if script.restart_count:
        roll_back_during_update(module.weight, 28)
    callbacks = [ModelCheckpoint("output", save_last=True), EarlyStopping("error", patience=2)]
    trainer = fit_module(script, module, ckpt_path="last", max_epochs=8, callbacks=callbacks)
    return trainer.global_step, script.is_rolled_back


def test_rollback_to_step_zero_drops_the_callback_states_of_ckpt_path(tmp_path):
    job = ScriptJob(tmp_path, resume_from_last)
    assert job.run_plain() == [30, False]
    assert job.run_groups(kill_steps=(25,)) == [[30, True]]


def monitor_learning_rate(script):
    class ScheduledModule(Module):
        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
            return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

    arguments = {"callbacks": [LearningRateMonitor("epoch")], "logger": CSVLogger("logs")}
    trainer = fit_module(script, ScheduledModule(), max_epochs=1, **arguments)
    return trainer.callback_metrics["lr-SGD"].item()


def test_dry_run_does_not_change_callback_metrics(tmp_path):
    job = ScriptJob(tmp_path, monitor_learning_rate)
    expected = [job.run_plain()]
    assert job.run_groups(kill_steps=(4,)) == expected
    assert job.run_groups() == expected


def share_containers_with_callback(script, loads_by_update):
    class RateCallback(lightning.Callback):
        def __init__(self):
            self.rates, self.results = rates, results

        def on_train_start(self, trainer, _):
            self.param_groups = trainer.optimizers[0].param_groups

        def on_train_epoch_end(self, trainer, _):
            rate = self.param_groups[0]["lr"] = 0.5 ** (trainer.current_epoch + 1)
            self.rates[str(trainer.current_epoch)] = rate
            self.results["last_step"] = trainer.global_step

        def state_dict(self):
            return dict(self.rates)

        def load_state_dict(self, state):
            if not loads_by_update:
                self.rates.clear()
            self.rates.update(state)

    rates, results = {}, {}
    fit_module(script, module := Module(), max_epochs=3, callbacks=[RateCallback()])
    return module.weight.item(), rates, results


@pytest.mark.parametrize("loads_by_update", [False, True])
def test_rollback_keeps_the_containers_that_a_callback_shares(tmp_path, loads_by_update):
    job = ScriptJob(tmp_path, share_containers_with_callback)
    keywords = {"loads_by_update": loads_by_update}
    results = job.run_groups(
        rollback=(13, range(2, 10)), restart_limit=int(loads_by_update), **keywords
    )
    assert results == [job.run_plain(**keywords)]


def apply_state_on_train_start(script, names):
    class ScaleCallback(lightning.Callback):
        scale = 1.0

        def on_train_start(self, _, module):
            module.scale = self.scale

        def on_train_epoch_end(self, _, module):
            module.scale = self.scale = 0.5

        def state_dict(self):
            return {"scale": self.scale}

        def load_state_dict(self, state):
            self.scale = state["scale"]

    class ScaledModule(Module):
        def training_step(self, batch, _):
            return -self.weight * self.scale

    callbacks = [ScaleCallback(), ModelCheckpoint("output", save_last=True)]
    module = ScaledModule()
    keywords = {"options": {"derived_attributes": names}, "max_epochs": 3, "callbacks": callbacks}
    try:
        fit_module(script, module, ckpt_path="last", **keywords)
    except ConfigurationError as error:
        assert "has changed model.scale" in str(error)
        return "refused"
    return module.weight.item()


@parametrize_trigger("names", ["model.scale"], [], "a trial does not repeat on_train_start")
def test_on_train_start_sees_the_callback_state_of_ckpt_path(tmp_path, names):
    job = ScriptJob(tmp_path, apply_state_on_train_start)
    results = job.run_groups(kill_steps=(25,), names=names)
    check_promise(results != ["refused"])
    assert results == [job.run_plain(names=names)]


def extend_job_with_rate_callback(script, max_epochs):
    class RateCallback(lightning.Callback):
        def __init__(self):
            self.rates, self.param_groups = {}, []

        def on_train_start(self, trainer, _):
            self.param_groups = trainer.optimizers[0].param_groups

        def on_train_epoch_end(self, trainer, _):
            for group in self.param_groups:
                rate = 0.5 ** (trainer.current_epoch + 1)
                group["lr"] = self.rates[f"epoch_{trainer.current_epoch}"] = rate

        def state_dict(self):
            return self.rates | {"current": [group["lr"] for group in self.param_groups]}

        def load_state_dict(self, state):
            self.rates = {key: value for key, value in state.items() if key != "current"}

    checkpoint = ModelCheckpoint("output", save_last=True, save_on_train_epoch_end=True)
    module, callbacks = Module(), [RateCallback(), checkpoint]
    fit_module(script, module, ckpt_path="last", max_epochs=max_epochs, callbacks=callbacks)
    return module.weight.item()


def test_resume_with_ckpt_path_keeps_the_containers_that_a_callback_shares(tmp_path):
    job = ScriptJob(tmp_path, extend_job_with_rate_callback)
    job.run_groups(max_epochs=1)
    assert job.run_groups(max_epochs=3) == [job.run_plain(max_epochs=3)]


def initialize_callback_on_fit_start(script, ckpt_path):
    class LateCallback(lightning.Callback):
        base_rate, epoch_count = None, 0

        def on_fit_start(self, trainer, _):
            self.base_rate = self.base_rate or trainer.optimizers[0].defaults["lr"]

        def on_train_epoch_end(self, *_):
            self.epoch_count += 1

        def state_dict(self):
            return {"base_rate": self.base_rate, "epoch_count": self.epoch_count}

        def load_state_dict(self, state):
            vars(self).update(state)

    module, callback = Module(), LateCallback()
    if script.restart_count:
        roll_back_during_update(module.weight, 18)
    callbacks = [callback, ModelCheckpoint("output", save_last=True, save_on_train_epoch_end=True)]
    fit_module(script, module, ckpt_path=ckpt_path, max_epochs=2, callbacks=callbacks)
    return callback.state_dict() | {"is_rolled_back": script.is_rolled_back}


@pytest.mark.parametrize("ckpt_path", [None, "last"])
def test_rollback_to_step_zero_loads_a_callback_state_after_on_fit_start(tmp_path, ckpt_path):
    job = ScriptJob(tmp_path, initialize_callback_on_fit_start)
    [result] = job.run_groups(kill_steps=(15,), ckpt_path=ckpt_path)
    assert result["is_rolled_back"]
    assert result["base_rate"] == 1.0
    assert result["epoch_count"] == 2
