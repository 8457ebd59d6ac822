"""The Trainer's checkpoints, counts and log through faults. Each step adds 1 to the weight."""

import os
import shutil
import time
from pathlib import Path

import pytest
import torch
import transformers
from frameworks import programs
from frameworks.script_job import (
    ScriptJob,
    each_callback_mode,
    roll_back_during_update,
    wait_for_file,
)
from safetensors.torch import load_file, save_file
from transformers.trainer_callback import ExportableState

from epochfence import ConfigurationError, RefusedError
from epochfence.frameworks.output import OutputWriter
from epochfence.transformers import Trainer
from epochfence.transformers.log_history import LogHistory


class Model(torch.nn.Module):
    def __init__(self, compute_error=lambda weight: abs(weight - 14)):
        super().__init__()
        self.weight, self.compute_error = torch.nn.Parameter(torch.zeros(())), compute_error

    def forward(self, labels):
        return {"loss": -self.weight if self.training else self.compute_error(self.weight) * 1}


def create_trainer(script, model, samples=({"labels": 0.0},) * 10, options=None, **overrides):
    arguments = {
        "num_train_epochs": 4,
        "per_device_train_batch_size": 1,
        "optim": "sgd",
        "learning_rate": 1.0,
        "lr_scheduler_type": "constant",
        "max_grad_norm": 0,
        "eval_strategy": "epoch",
        "save_strategy": "epoch",
        "save_total_limit": 1,
        "load_best_model_at_end": True,
        "prediction_loss_only": True,
        "use_cpu": True,
        "disable_tqdm": True,
    }
    keywords = {
        "args": transformers.TrainingArguments("output", **arguments | overrides),
        "train_dataset": list(samples),
        "eval_dataset": list(samples[:1]),
    }
    if script.group is None:
        return transformers.Trainer(model, **keywords)
    return Trainer(model, **keywords, epochfence=script.options | (options or {}))


def list_checkpoints():
    return sorted(path.parent.name for path in Path("output").glob("checkpoint-*/model.*"))


def keep_best(script, stop_step=None, **overrides):
    class StopCallback(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_training_stop |= state.global_step == stop_step and not script.group

    trainer = create_trainer(script, Model(), **overrides)
    trainer.add_callback(StopCallback)
    if script.group is not None:  # As for the second launcher of a machine.
        trainer.args.distributed_state.local_process_index = 1
    trainer.train()
    return trainer.model.weight.item(), trainer.state.best_metric, list_checkpoints()


def test_best_checkpoint_of_a_stop_survives_the_resume(tmp_path):
    job = ScriptJob(tmp_path, keep_best)
    assert job.run_groups(stop_step=13) == job.run_groups() == [job.run_plain(stop_step=13)]


def test_best_checkpoint_of_a_finished_job_survives_its_extension(tmp_path):
    job = ScriptJob(tmp_path, keep_best)
    assert job.run_groups(max_steps=13) == job.run_groups() == [job.run_plain(max_steps=13)]


def change_state_in_callbacks(script):
    class Counter(transformers.TrainerCallback, ExportableState):
        log_count = 0

        def state(self):
            return {"args": {}, "attributes": {"log_count": self.log_count}}

        def on_log(self, *_, **__):
            self.log_count += 1

        def on_epoch_begin(self, *_, **__):
            model.epoch_count += 1

    def corrupt_gradient(gradient):
        return gradient * (factors.pop() if factors and model.weight == 25 else 1)

    model, counter, factors = Model(), Counter(), [torch.nan] * (script.group is not None)
    model.register_buffer("epoch_count", torch.zeros(()))
    model.weight.register_hook(corrupt_gradient)
    trainer = create_trainer(script, model, logging_steps=1, load_best_model_at_end=False)
    trainer.add_callback(counter)
    trainer.train()
    return model.epoch_count.item(), counter.log_count, len(factors)


def test_repeated_callbacks_change_the_saved_state_once(tmp_path):
    job = ScriptJob(tmp_path, change_state_in_callbacks)
    assert job.run_groups(kill_steps=(15,)) == [job.run_plain()]


def test_save_on_each_node_writes_weights_on_any_local_rank(tmp_path):
    job, keywords = ScriptJob(tmp_path, keep_best), {"save_on_each_node": True}
    assert job.run_groups(**keywords) == [job.run_plain(**keywords)]


def fall_behind(script):
    """While this group evaluates step 10, the others write the checkpoints of two later steps."""

    class PauseCallback(transformers.TrainerCallback):
        def on_evaluate(self, args, state, control, **_):
            for step_index in (20, 30):
                writer = OutputWriter(trainer._loop.replica.job_id, step_index, 1, True)
                writer.write_path(Path(f"output/checkpoint-{step_index}"), trainer._save)

    trainer = create_trainer(script, Model(), num_train_epochs=1)
    trainer.add_callback(PauseCallback)
    trainer.train()
    return list_checkpoints()


def test_group_removes_no_checkpoint_of_a_later_step(tmp_path):
    (names,) = ScriptJob(tmp_path, fall_behind).run_groups()
    assert {"checkpoint-20", "checkpoint-30"} <= set(names)


def diverge_after_rollback(script):
    def compute_error(weight):
        return weight if weight > 10 and script.is_rolled_back else -weight

    create_trainer(script, model := Model(compute_error), num_train_epochs=8).train()
    return model.weight.item(), list_checkpoints()


def test_rollback_restores_the_best_checkpoint_of_its_step(tmp_path):
    job = ScriptJob(tmp_path, diverge_after_rollback)
    assert job.run_groups(rollback=(22, range(11, 20))) == [[10, ["checkpoint-10"]]]


def move_to_another_machine(script, moved_groups):
    machine = Path(
        f"machine-{script.group}-{script.restart_count * (script.group in moved_groups)}"
    )
    machine.mkdir(exist_ok=True)
    os.chdir(machine)
    try:
        create_trainer(script, model := Model(), num_train_epochs=6).train()
    except FileNotFoundError as error:
        return str(error)
    finally:
        os.chdir("..")
    return model.weight.item()


def test_only_a_group_with_the_best_checkpoint_returns(tmp_path):
    job = ScriptJob(tmp_path, move_to_another_machine, 2)
    message, weight = job.run_groups(kill_steps=(18,), moved_groups=[0])
    assert "only other groups return" in message and weight == 15


def test_best_checkpoint_that_no_group_has_is_an_error(tmp_path):
    job = ScriptJob(tmp_path, move_to_another_machine)
    (message,) = job.run_groups(kill_steps=(18,), moved_groups=[0])
    assert "load_best_model_at_end=False" in message


def test_best_checkpoint_that_was_lost_after_the_run_is_an_error(tmp_path):
    job = ScriptJob(tmp_path, move_to_another_machine, 2)
    assert job.run_groups(moved_groups=[]) == [15, 15]
    for directory in tmp_path.glob("machine-*"):
        shutil.rmtree(directory)
    first, second = job.run_groups(moved_groups=[])
    assert first == second and "load_best_model_at_end=False" in first


def save_final_model(script, max_steps, has_second_trainer=False):
    arguments = {"max_steps": max_steps, "save_total_limit": 2, "load_best_model_at_end": False}
    trainer = create_trainer(script, model := Model(), **arguments)
    trainer.train()
    trainer.save_model()
    if has_second_trainer:
        with pytest.raises(ConfigurationError, match="second Trainer"):
            create_trainer(script, model).train()
        model.weight.data.neg_()
        create_trainer(script, model).save_model()
    return load_file("output/model.safetensors")["weight"].item(), list_checkpoints()


def test_second_trainer_replaces_the_model_of_the_first(tmp_path):
    job = ScriptJob(tmp_path, save_final_model)
    assert job.run_groups(max_steps=10, has_second_trainer=True) == [[-10, ["checkpoint-10"]]]


def test_restored_backup_replaces_the_outputs_of_abandoned_steps(tmp_path):
    original, backup = tmp_path / "original", tmp_path / "backup"
    original.mkdir()
    ScriptJob(original, save_final_model).run_groups(max_steps=10)
    shutil.copytree(original, backup, ignore=shutil.ignore_patterns("output"))
    ScriptJob(original, save_final_model).run_groups(max_steps=60)
    (original / "output").rename(backup / "output")
    expected = [30, ["checkpoint-20", "checkpoint-30"]]
    assert ScriptJob(backup, save_final_model).run_groups(max_steps=30) == [expected]


def minimize_error(script, max_steps, best_step):
    model = Model(lambda weight: abs(weight - best_step))
    arguments = {"save_strategy": "best", "metric_for_best_model": "loss", "save_total_limit": None}
    create_trainer(script, model, max_steps=max_steps, **arguments).train()
    return model.weight.item()


def test_restored_backup_adopts_no_checkpoint_of_abandoned_steps(tmp_path):
    original, backup = tmp_path / "original", tmp_path / "backup"
    original.mkdir()
    ScriptJob(original, minimize_error).run_groups(max_steps=10, best_step=12)
    shutil.copytree(original, backup, ignore=shutil.ignore_patterns("output"))
    ScriptJob(original, minimize_error).run_groups(max_steps=20, best_step=20)
    (original / "output").rename(backup / "output")
    assert ScriptJob(backup, minimize_error).run_groups(max_steps=30, best_step=12) == [10]


def load_replaced_best(script):
    def write_checkpoint(directory):
        Path(directory).mkdir()
        save_file({"weight": torch.tensor(-1.0)}, Path(directory, "model.safetensors"))

    class ReplaceCallback(transformers.TrainerCallback):
        def on_save(self, args, state, control, **_):
            if state.global_step == 20:
                writer = OutputWriter("other", 10, 0, is_training=True)
                writer.write_path(Path("output/checkpoint-10"), write_checkpoint)

    trainer = create_trainer(script, model := Model(), max_steps=20, save_total_limit=None)
    trainer.add_callback(ReplaceCallback)
    with pytest.raises(FileNotFoundError, match="another job has replaced"):
        trainer.train()
    return model.weight.item()


def test_best_checkpoint_of_another_job_is_not_loaded(tmp_path):
    assert ScriptJob(tmp_path, load_replaced_best).run_groups() == [20]


def read_log_history(script):
    trainer = create_trainer(script, Model(), logging_steps=1, eval_on_start=True)
    trainer.model.weight.data.fill_(100 * script.restart_count)
    trainer.train()
    return [[e["step"], e.get("loss"), e.get("eval_loss")] for e in trainer.state.log_history]


def test_log_history_is_complete_after_two_kills(tmp_path):
    job = ScriptJob(tmp_path, read_log_history)
    assert job.run_groups(kill_steps=(5, 15)) == [job.run_plain()]


def test_repeated_and_damaged_log_lines_add_no_entry(tmp_path):
    entry = {"step": 1, "loss": 2.0}
    LogHistory(tmp_path, 0).append_entry("a", entry | {"grad_norm": 3.0}, {})
    LogHistory(tmp_path, 1).append_entry("a", entry, {})
    with next(tmp_path.rglob("*.jsonl")).open("ab") as file:
        file.write(b"\0\0\0}]\n")
    assert LogHistory(tmp_path, 2).read_entries({"a": 0}, 2, {}) == [entry | {"grad_norm": 3.0}]


def test_log_line_without_a_term_is_read(tmp_path):
    history = LogHistory(tmp_path, 0)
    (tmp_path / ".epochfence-writes/log-history/group-0-1.jsonl").write_text('["a", {"step": 1}]')
    assert history.read_entries({"a": 0}, 2, {"s": 1}) == [{"step": 1}]


def test_log_history_keeps_the_entry_of_the_step_at_which_a_job_has_moved(tmp_path):
    original, moved = LogHistory(tmp_path, 0), LogHistory(tmp_path, 1)
    entries = [{"step": index, "loss": 1.0, "grad_norm": 3.0} for index in (1, 2)]
    for entry in entries:
        original.append_entry("a", entry, {})
    moved.append_entry("a-r5", {"step": 1, "loss": 1.0}, {})
    assert moved.read_entries({"a": 0, "a-r5": 1}, 3, {}) == entries[:1]


def test_entry_that_one_process_repeats_after_a_rollback_is_read_once(tmp_path):
    history, entry = LogHistory(tmp_path, 0), {"step": 1, "loss": 1.0}
    history.append_entry("a", entry | {"grad_norm": 3.0}, {})
    history.append_entry("a-r5", entry, {})
    assert history.read_entries({"a": 0, "a-r5": 1}, 3, {}) == [entry | {"grad_norm": 3.0}]


def count_tokens(script):
    samples = [
        {"input_ids": [5] * 4, "labels": [5] * 4},
        {"input_ids": [6] * 12, "labels": [-100] * 12},
    ]
    model, overrides = programs.Run(None).create_model(), {"include_num_input_tokens_seen": "all"}
    trainer = create_trainer(script, model, samples * 2, learning_rate=0.01, **overrides)
    trainer.train()
    return trainer.state.num_input_tokens_seen


def test_token_count_includes_a_batch_without_labels(tmp_path):
    assert ScriptJob(tmp_path, count_tokens, 2).run_groups() == [4 * 32] * 2


def evaluate_in_callback(script):
    class EvaluationCallback(transformers.TrainerCallback):
        def on_substep_end(self, args, state, control, **_):
            model.count += 1
            counts.append(trainer.evaluate()["eval_loss"])

    counts, model = [], Model(lambda _: model.count)
    model.register_buffer("count", torch.zeros(()))
    trainer = create_trainer(script, model, num_train_epochs=1, gradient_accumulation_steps=2)
    trainer.add_callback(EvaluationCallback)
    trainer.train()
    return counts


def test_evaluation_in_a_callback_uses_the_saved_step(tmp_path):
    expected = [0, 0, *range(5)]  # Two warm-ups check the new job.
    assert ScriptJob(tmp_path, evaluate_in_callback).run_groups() == [pytest.approx(expected)]


def evaluate_undone_step(script):
    class EvaluationCallback(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            open_steps.append(state.global_step)
            trainer.evaluate()
            trainer.save_model()
            open_steps.pop()

        def on_evaluate(self, args, state, control, **_):
            assert trainer.model.weight == state.global_step

    open_steps = []
    arguments = {"eval_strategy": "no", "load_best_model_at_end": False}
    trainer = create_trainer(script, Model(), max_steps=5, **arguments)
    trainer.add_callback(EvaluationCallback)
    roll_back_during_update(trainer.model.weight, 3)
    trainer.train()
    return open_steps


@each_callback_mode
def test_undone_step_interrupts_no_callback(tmp_path, is_speculative):
    assert ScriptJob(tmp_path, evaluate_undone_step).run_groups(is_speculative=is_speculative) == [
        []
    ]


def unfreeze_in_callback(script, is_initially_frozen):
    class BackboneModel(Model):
        def forward(self, labels):
            return {"loss": -self.weight - self.backbone}

    class UnfreezingCallback(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            model.backbone.requires_grad = state.global_step >= 3

    model = BackboneModel()
    model.backbone = torch.nn.Parameter(torch.zeros(()), requires_grad=not is_initially_frozen)
    trainer = create_trainer(script, model, num_train_epochs=1)
    trainer.optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    trainer.add_callback(UnfreezingCallback())
    try:
        trainer.train()
    except ConfigurationError as error:
        return str(error)
    return model.backbone.item()


@pytest.mark.parametrize("is_frozen", [False, True])
def test_callback_unfreezes_only_a_parameter_that_a_step_has_frozen(tmp_path, is_frozen):
    (result,) = ScriptJob(tmp_path, unfreeze_in_callback).run_groups(is_initially_frozen=is_frozen)
    assert "on_step_begin" in result if is_frozen else result == 7


def prepare_file(script):
    arguments, path = transformers.TrainingArguments(f"output-{script.group}"), Path("samples")
    if script.group:
        wait_for_file(path)
    Path(f"started-{script.group}").touch()
    with arguments.main_process_first(), arguments.distributed_state.main_process_first():
        if not path.exists():
            path.write_text("incomplete")
            wait_for_file("started-1")
            time.sleep(1)
            path.write_text("complete")
        return path.read_text()


def test_groups_run_main_process_first_in_turn(tmp_path):
    assert ScriptJob(tmp_path, prepare_file, 2).run_groups() == ["complete"] * 2


def assume_world_size(script, world_size):
    trainer = create_trainer(script, Model(), num_train_epochs=world_size**2)
    trainer._options.world_size = world_size
    trainer._options._assumed_inputs["world_size"] = str(world_size)
    try:
        trainer.train()
    except RefusedError as error:
        return type(error).__name__
    return None


def test_world_size_from_before_a_recovery_is_no_permanent_refusal(tmp_path):
    job = ScriptJob(tmp_path, assume_world_size)
    assert job.run_groups(world_size=1) == [None]
    assert job.run_groups(world_size=2) == ["RefusedError"]


def pair_step_hooks(script, max_steps):
    class PairingCallback(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            self.previous_step = state.global_step
            model.step_count += 1
            trainer.log({"weight": model.weight.item()})
            trainer.save_model(f"before-{state.global_step}")

        def on_step_end(self, args, state, control, **_):
            assert vars(self).pop("previous_step") == state.global_step - 1

    (model := Model()).register_buffer("step_count", torch.zeros(()))
    arguments = {"load_best_model_at_end": False, "max_steps": max_steps}
    trainer = create_trainer(script, model, options={"idempotent_start_hooks": True}, **arguments)
    trainer.add_callback(PairingCallback)
    trainer.train()
    saved = [load_file(f"before-{index}/model.safetensors") for index in range(max_steps)]
    logged = [[e["step"], e["weight"]] for e in trainer.state.log_history if "weight" in e]
    return model.step_count.item(), [each["weight"].item() for each in saved], logged


def test_repeated_step_end_follows_a_step_begin_without_effect(tmp_path):
    job = ScriptJob(tmp_path, pair_step_hooks)
    job.run_groups(max_steps=3)
    assert job.run_groups(max_steps=6) == [job.run_plain(max_steps=6)]


def log_gradients(script):
    class GradientCallback(transformers.TrainerCallback):
        def on_optimizer_step(self, *_, **__):
            trainer.log({"gradient": model.weight.grad.item()})

        def on_step_end(self, *_, **__):
            assert model.weight.grad is None

    model, options = Model(), {"gradient_independent_state": True}
    trainer = create_trainer(script, model, options=options, max_steps=6, max_grad_norm=0.5)
    trainer.add_callback(GradientCallback)
    trainer.train()
    return sorted({round(e["gradient"], 3) for e in trainer.state.log_history if "gradient" in e})


def test_optimizer_step_hook_logs_the_clipped_gradient(tmp_path):
    job = ScriptJob(tmp_path, log_gradients)
    assert job.run_groups(kill_steps=(4,)) == [job.run_plain()] == [[-0.5]]


def derive_value_from_epoch_begin(script):
    class ScheduleCallback(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            model.offset = 100 * state.epoch + state.global_step

    model = Model(lambda weight: weight + model.offset)
    trainer = create_trainer(script, model)
    trainer.add_callback(ScheduleCallback)
    trainer.train()
    return [entry["eval_loss"] for entry in trainer.state.log_history if "eval_loss" in entry]


@pytest.mark.parametrize("kill_step", [20, 25])
def test_repeated_epoch_begin_gets_the_counters_of_its_epoch(tmp_path, kill_step):
    job = ScriptJob(tmp_path, derive_value_from_epoch_begin)
    assert job.run_groups(kill_steps=(kill_step,)) == [job.run_plain()]


def log_task_scores(script):
    class TaskCallback(transformers.TrainerCallback):
        def on_epoch_end(self, args, state, control, **_):
            for task in range(3):
                trainer.log({"task": task, "score": state.global_step})
                trainer.log({"accuracy": task})

    trainer = create_trainer(script, Model(), logging_steps=5)
    trainer.add_callback(TaskCallback)
    trainer.train()
    names = ("step", "task", "score", "accuracy", "eval_loss", "loss")
    return [[entry.get(name) for name in names] for entry in trainer.state.log_history]


def test_entries_with_equal_keys_survive_a_kill_in_their_order(tmp_path):
    job = ScriptJob(tmp_path, log_task_scores)
    assert job.run_groups(kill_steps=(13, 26)) == [job.run_plain()]


def log_in_undone_step(script):
    class LoggingCallback(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            trainer.log({"weight": model.weight.item()})

        def on_log(self, args, state, control, logs, **_):
            weights.extend([logs["weight"]] if "weight" in logs else [])

    trainer, weights = create_trainer(script, model := Model(), max_steps=4), []
    trainer.add_callback(LoggingCallback)
    roll_back_during_update(model.weight, 3)
    trainer.train()
    return weights


@each_callback_mode
def test_loggers_get_no_entry_of_a_callback_for_an_unsaved_step(tmp_path, is_speculative):
    assert ScriptJob(tmp_path, log_in_undone_step).run_groups(is_speculative=is_speculative) == [
        [1, 2, 1, 2, 3, 4]
    ]


def assign_buffer_from_table(script):
    class ScheduleCallback(transformers.TrainerCallback):
        def on_step_begin(self, *_, **__):
            model.temperature = table[int(model.weight)]

    (model := Model()).register_buffer("temperature", torch.zeros(()))
    trainer = create_trainer(script, model, options={"idempotent_start_hooks": True}, max_steps=8)
    table = torch.arange(8.0)
    trainer.add_callback(ScheduleCallback)
    trainer.train()
    return table.tolist()


def test_dry_run_does_not_write_into_an_assigned_buffer(tmp_path):
    job = ScriptJob(tmp_path, assign_buffer_from_table)
    assert job.run_groups(kill_steps=(4,)) == [job.run_plain()]


def write_inside_replica_calls(script):
    def save_step(saved):
        trainer.save_model(f"step-{saved.index}")

    (model := Model()).register_buffer("batch_count", torch.zeros(()))
    model.register_forward_hook(lambda *_: model.batch_count.add_(model.training) and None)
    script._inject_faults = save_step
    trainer = create_trainer(script, model, max_steps=6, load_best_model_at_end=False)
    trainer.create_optimizer().register_step_post_hook(lambda *_: trainer.log({"hook": 1}))
    trainer.train()
    states = [load_file(path) for path in sorted(Path().glob("step-*/model.safetensors"))]
    return [[state["weight"].item(), state["batch_count"].item()] for state in states]


def test_on_saved_writes_its_step_and_a_step_hook_logs(tmp_path):
    expected = [[step_index] * 2 for step_index in range(1, 7)]
    assert ScriptJob(tmp_path, write_inside_replica_calls, 2).run_groups() == [expected] * 2


def train_with_split_batches(script):
    config = {"split_batches": True}
    trainer = create_trainer(script, Model(), accelerator_config=config, num_train_epochs=1)
    try:
        return trainer.train().global_step
    except ConfigurationError as error:
        return str(error)


def test_split_batches_is_refused_with_several_contributors(tmp_path):
    first, second = ScriptJob(tmp_path, train_with_split_batches, 2).run_groups()
    assert first == second
    assert str(first).startswith("split_batches=True is not supported")


def test_one_contributor_trains_with_split_batches(tmp_path):
    job = ScriptJob(tmp_path, train_with_split_batches)
    assert job.run_groups() == [job.run_plain()]


def log_after_backward(script):
    class LoggingCallback(transformers.TrainerCallback):
        def on_pre_optimizer_step(self, *_, **__):
            trainer.log({"gradient": model.weight.grad.item()})

    trainer = create_trainer(script, model := Model(), max_steps=5)
    trainer.add_callback(LoggingCallback)
    roll_back_during_update(model.weight, 3)
    trainer.train()
    return model.weight.item(), script.is_rolled_back


@each_callback_mode
def test_log_after_a_streamed_gradient_survives_an_undone_step(tmp_path, is_speculative):
    assert ScriptJob(tmp_path, log_after_backward).run_groups(is_speculative=is_speculative) == [
        [5, True]
    ]


def assign_constant_to_buffer(script, assigns_data):
    class ScheduleCallback(transformers.TrainerCallback):
        def on_epoch_begin(self, *_, **__):
            self.assign_buffer(constant)

        def on_step_end(self, *_, **__):
            self.assign_buffer(model.temperature / 2)

        def assign_buffer(self, tensor):
            if assigns_data:
                model.temperature.data = tensor
            else:
                model.temperature = tensor

    (model := Model()).register_buffer("temperature", torch.zeros(()))
    trainer = create_trainer(script, model, max_steps=13, load_best_model_at_end=False)
    constant = torch.ones(())
    trainer.add_callback(ScheduleCallback)
    trainer.train()
    return constant.item(), model.temperature.item()


@pytest.mark.parametrize("assigns_data", [False, True])
def test_resume_does_not_write_into_a_buffer_of_the_first_epoch_begin(tmp_path, assigns_data):
    job = ScriptJob(tmp_path, assign_constant_to_buffer)
    expected = [job.run_plain(assigns_data=assigns_data)]
    assert job.run_groups(kill_steps=(4,), assigns_data=assigns_data) == expected
