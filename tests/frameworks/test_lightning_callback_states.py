"""Lightning callbacks whose state is empty at the step that a fault returns to, or is unknown."""

import os

import lightning
import pytest
import torch
from frameworks.script_job import ScriptJob, roll_back_during_update
from frameworks.test_lightning_scripts import Module, fit_module
from lightning.pytorch.callbacks import ModelCheckpoint

from epochfence import ConfigurationError
from epochfence.lightning import callback_states


class EntryCallback(lightning.Callback):
    """`change_entries` gets the entries and the step after each batch."""

    def __init__(self, entries, change_entries, loads_by_update):
        self.entries, self._change_entries = entries, change_entries
        self._loads_by_update = loads_by_update

    def on_train_batch_end(self, trainer, *_):
        self._change_entries(self.entries, trainer.global_step)

    def state_dict(self):
        return dict(self.entries)

    def load_state_dict(self, state):
        self.entries = self.entries | state if self._loads_by_update else state


def count_from_step_three(entries, step_index):
    if step_index >= 3:
        entries["count"] = entries.get("count", 0) + 1


def fit_callback(script, callback, module=None, **arguments):
    callbacks = [callback, ModelCheckpoint("output", save_last=True, every_n_train_steps=5)]
    try:
        fit_module(script, module or Module(), callbacks=callbacks, **{"max_steps": 8} | arguments)
    except ConfigurationError as error:
        return str(error)
    return callback.entries


def abort_first_count(script, loads_by_update, warmup_check):
    class StartCallback(EntryCallback):
        on_train_batch_start = EntryCallback.on_train_batch_end
        on_train_batch_end = lightning.Callback.on_train_batch_end

    def corrupt_gradient(gradient):
        return gradient * (factors.pop() if factors and module.weight == 3 else 1)

    module, factors = Module(), [] if script.restart_count else [torch.nan]
    module.weight.register_hook(corrupt_gradient)
    # The warm-ups of a resume are undone steps too, whose entry such a callback would keep.
    os.environ["EPOCHFENCE_WARMUP_CHECK"] = str(warmup_check).lower()
    return fit_callback(script, StartCallback({}, count_from_step_three, loads_by_update), module)


@pytest.mark.parametrize("loads_by_update", [False, True])
def test_abort_restores_an_empty_state(tmp_path, loads_by_update):
    job = ScriptJob(tmp_path, abort_first_count)
    arguments = {"loads_by_update": loads_by_update, "warmup_check": not loads_by_update}
    assert job.run_groups(restart_limit=int(loads_by_update), **arguments) == [{"count": 5}]


def test_restart_with_the_warmup_check_restores_an_empty_state(tmp_path):
    job = ScriptJob(tmp_path, abort_first_count)
    results = job.run_groups(restart_limit=1, loads_by_update=True, warmup_check=True)
    assert results == [{"count": 5}]


def record_batch_starts(script):
    class StartCallback(EntryCallback):
        on_train_batch_start = EntryCallback.on_train_batch_end
        on_train_batch_end = lightning.Callback.on_train_batch_end

    return fit_callback(script, StartCallback({}, lambda e, i: e.update({str(i): i}), True))


def test_new_job_skips_the_callback_whose_entry_its_check_has_added(tmp_path):
    job = ScriptJob(tmp_path, record_batch_starts)
    assert job.run_groups(restart_limit=1) == [job.run_plain()]


def count_epoch_starts(script):
    class EpochCallback(EntryCallback):
        on_train_batch_end = lightning.Callback.on_train_batch_end

        def on_train_epoch_start(self, trainer, _):
            self.entries[str(trainer.current_epoch)] = trainer.global_step

    return fit_callback(script, EpochCallback({}, None, True), max_steps=12)


def test_resume_skips_the_callback_whose_entry_a_warmup_has_added(tmp_path):
    job = ScriptJob(tmp_path, count_epoch_starts)
    assert job.run_groups(kill_steps=(10,), restart_limit=1) == [job.run_plain()]
    assert job.exit_codes[1:] == [1, 0]


def empty_state(script, loads_by_update):
    def remove_entry(entries, step_index):
        entries.pop(str(step_index), None)

    return fit_callback(script, EntryCallback({"2": "pending"}, remove_entry, loads_by_update))


def test_restart_loads_a_state_that_has_become_empty_or_is_refused(tmp_path):
    job = ScriptJob(tmp_path, empty_state)
    (message,) = job.run_groups(kill_steps=(4,), loads_by_update=True)
    assert "EntryCallback keeps state_dict()['2']" in message
    assert job.run_groups(loads_by_update=False) == [{}]


def count_last_step(script, **arguments):
    def count_step_five(entries, step_index):
        if step_index == 5:
            entries["count"] = entries.get("count", 0) + 1

    return fit_callback(script, EntryCallback({}, count_step_five, True), **arguments)


def test_entries_of_ckpt_path_that_no_load_removes_are_refused(tmp_path):
    job = ScriptJob(tmp_path, count_last_step)
    job.run_groups(max_steps=5)
    assert "omit ckpt_path" in job.run_groups(ckpt_path="last")[0]
    assert job.run_groups() == [{"count": 1}]


def return_to_step_zero(script):
    module = Module()
    if script.restart_count:
        roll_back_during_update(module.weight, 8)
    else:  # Like 0.5.0, this process saves no initial states.
        callback_states._INITIAL_STATES_KEY = "unused"
    callback = EntryCallback({}, count_from_step_three, False)
    return fit_callback(script, callback, module, max_steps=10, ckpt_path="last")


def test_rollback_to_unknown_initial_states_is_refused(tmp_path):
    (message,) = ScriptJob(tmp_path, return_to_step_zero).run_groups(kill_steps=(6,))
    assert "has replaced the initial states of the callbacks; omit ckpt_path" in message
