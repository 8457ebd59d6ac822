"""The Trainer's checkpoints, counts and log through faults. Each step adds 1 to the weight."""

import os
import shutil
import time
from pathlib import Path

import pytest
import torch
import transformers
from frameworks import programs
from frameworks.script_job import ScriptJob, roll_back_during_update, wait_for_file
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


def create_trainer(script, model, samples=({"labels": 0.0},) * 10, **overrides):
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
    return Trainer(model, **keywords, epochfence=script.options)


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
    assert job.run_groups(kill_steps=(18,), moved_groups=[0]) == [15]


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
    assert ScriptJob(tmp_path, evaluate_in_callback).run_groups() == [pytest.approx([*range(5)])]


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


def test_undone_step_interrupts_no_callback(tmp_path):
    assert ScriptJob(tmp_path, evaluate_undone_step).run_groups() == [[]]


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
    try:
        trainer.train()
    except RefusedError as error:
        return type(error).__name__
    return None


def test_world_size_from_before_a_recovery_is_no_permanent_refusal(tmp_path):
    job = ScriptJob(tmp_path, assume_world_size)
    assert job.run_groups(world_size=1) == [None]
    assert job.run_groups(world_size=2) == ["RefusedError"]
