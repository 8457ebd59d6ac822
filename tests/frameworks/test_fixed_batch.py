"""Under a framework, a group computes each batch of its list inside one training step."""

from collections import Counter

import lightning
import pytest
import torch
import transformers
from frameworks.faulty_job import FaultyJob
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import SavedValues, Training
from frameworks.test_faults import assert_equal_to_reference, each_framework
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer

from epochfence import ConfigurationError


@each_framework
@pytest.mark.parametrize("is_speculative", [False, True])
def test_fixed_batch_equals_the_framework_through_faults(tmp_path, framework, is_speculative):
    options = {"speculative_callbacks": is_speculative}
    job = FaultyJob(tmp_path, framework, epoch_count=10, options=options)
    job.service_options = {"batches_per_step": 5}
    job.run_with_faults()
    assert job.list_saved_batches() == [[*range(start, start + 5)] for start in range(0, 150, 5)]
    records = assert_equal_to_reference(job)
    assert max(Counter(tuple(record[1:4]) for record in records).values()) == 1


@each_framework
def test_reproducible_job_has_equal_bits_with_faults_and_audits(tmp_path, framework):
    weights = []
    for name, audit_interval in (("faulty", 2), ("plain", 0)):
        (directory := tmp_path / name).mkdir()
        job = FaultyJob(directory, framework, epoch_count=10, dropout_rate=0.1)
        job.service_options = {"batches_per_step": "5,9:4", "reproducible": True}
        job.service_options["audit_interval"] = audit_interval
        job.run_with_faults() if name == "faulty" else job.resume_job()
        weights.append(torch.load(directory / "1.pt"))
    assert weights[0].equal(weights[1])


@each_framework
def test_audit_removes_a_group_with_wrong_gradients(tmp_path, framework):
    job = FaultyJob(tmp_path, framework, epoch_count=2)
    job.service_options = {"batches_per_step": 5, "audit_interval": 4}
    job.group_keywords[1] = {"has_wrong_gradients": True}
    job.resume_job(awaited_groups=(0, 2))
    saved = [record[4] for record in job.read_records() if record[2] == "saved" and record[3]]
    assert saved and all(1 not in each["groups"] for each in saved)


def count_in_lightning(script, counts):
    class Counter(lightning.Callback):
        start_count = 0

        def on_train_batch_start(self, *_):
            self.start_count += 1

        def on_train_batch_end(self, *_):
            counts.append((module.weight.item(), self.start_count))

        def state_dict(self):
            return {"start_count": self.start_count}

        def load_state_dict(self, state):
            self.start_count = state["start_count"]

    fit_module(script, module := Module(), 12, max_epochs=1, callbacks=[Counter()])


def count_in_trainer(script, counts):
    class Counter(transformers.TrainerCallback):
        start_count = 0

        def on_step_begin(self, *_, **__):
            self.start_count += 1

        def on_step_end(self, *_, **__):
            counts.append((model.weight.item(), self.start_count))

    trainer = create_trainer(script, model := Model(), ({"labels": 0.0},) * 12, num_train_epochs=1)
    trainer.add_callback(Counter)
    trainer.train()


def count_in_accelerate(script, counts):
    def count_iteration(_):
        counter.count += 1
        if training.accelerator.sync_gradients:
            counts.append((training.weight, counter.count))

    training, counter = Training(script, step_count=4), SavedValues(count=0)
    training.accelerator.register_for_checkpointing(counter)
    for _ in training.iter_epochs(1):
        training.run_epoch(training.accelerator.wait_for_everyone, count_iteration)


def count_hook_calls(script, function_name):
    globals()[function_name](script, counts := [])
    return counts


@pytest.mark.parametrize("function", [count_in_lightning, count_in_trainer, count_in_accelerate])
def test_step_ends_once_and_saved_state_counts_one_batch(tmp_path, function):
    job = ScriptJob(tmp_path, count_hook_calls, 2, batches_per_step=3, audit_interval=2)
    expected = [[index, index] for index in range(1, 5)]
    assert job.run_groups(function_name=function.__name__) == [expected] * 2


def stop_in_training_step(script):
    class StoppingModule(Module):
        def observe_batch(self, batch):
            self.trainer.should_stop |= batch.item() == 6

    fit_module(script, module := StoppingModule(), 30, max_epochs=1)
    return module.weight.item()


def test_stop_in_the_first_batch_of_a_list_completes_its_step(tmp_path):
    assert ScriptJob(tmp_path, stop_in_training_step, batches_per_step=3).run_groups() == [3]


def log_name_of_each_sample(script):
    class LoggingModule(Module):
        def observe_batch(self, batch):
            self.log(f"task_{batch.item() % 4:g}", batch.item(), on_step=False, on_epoch=True)

    metrics = fit_module(script, LoggingModule(), 12, max_epochs=1).logged_metrics
    return {name: round(value.item(), 3) for name, value in metrics.items() if name != "error"}


def test_epoch_means_cover_names_that_only_some_batches_log(tmp_path):
    job = ScriptJob(tmp_path, log_name_of_each_sample, 2, batches_per_step=4)
    assert job.run_groups() == [job.run_plain()] * 2


def keep_entries_of_a_batch(script):
    class UpdatingCallback(lightning.Callback):
        def __init__(self):
            self.samples = {}

        def on_train_batch_start(self, trainer, module, batch, _):
            self.samples[str(batch.item())] = True

        def state_dict(self):
            return dict(self.samples)

        def load_state_dict(self, state):
            self.samples.update(state)

    with pytest.raises(ConfigurationError, match="each batch of a group's list"):
        fit_module(script, Module(), max_epochs=1, callbacks=[UpdatingCallback()])


def test_callback_that_keeps_entries_of_another_batch_is_refused(tmp_path):
    job = ScriptJob(tmp_path, keep_entries_of_a_batch, batches_per_step=2)
    assert job.run_groups(restart_limit=1) == [None]  # The restart skips it in its warm-ups.


def break_on_count(script, checks_sync):
    training, counter = Training(script), SavedValues(count=0)
    accelerator = training.accelerator
    accelerator.register_for_checkpointing(counter)
    for _ in training.iter_epochs(1):
        for batch in training.loader:
            accelerator.backward(-training.model(batch).mean())
            training.optimizers[0].step()
            training.model.zero_grad()
            counter.count += 1
            if counter.count == 3 and (accelerator.sync_gradients or not checks_sync):
                break
        break
    return training.weight


def test_break_inside_a_list_is_refused(tmp_path):
    job = ScriptJob(tmp_path, break_on_count, batches_per_step=2)
    with pytest.raises(AssertionError, match=r"exit_codes=\[1\]"):
        job.run_groups(checks_sync=False)
    assert job.run_groups(checks_sync=True) == [3]
