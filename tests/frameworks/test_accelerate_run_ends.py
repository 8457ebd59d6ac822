"""How an Accelerate script ends its run, and what a continued run then has."""

import atexit
import logging
import shutil
import sys
from contextlib import nullcontext, suppress
from functools import partial
from itertools import islice
from pathlib import Path
from sys import exit as exit_process
from types import SimpleNamespace

import pytest
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import SavedValues, Training
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence import ConfigurationError
from epochfence.frameworks.options import JobOptions


def track_best(script, best_weight=17, **options):
    training, best = Training(script), SavedValues(error=100)
    training.accelerator.register_for_checkpointing(best)
    try:
        for _ in training.iter_epochs(3, **options):
            training.run_epoch()
            best.error = min(best.error, abs(training.weight - best_weight))
    except ConfigurationError as error:
        return str(error)
    return best.error


def test_continuation_without_a_changed_best_score_is_refused(tmp_path):
    job = ScriptJob(tmp_path, track_best)
    assert job.run_groups(max_steps=17) == job.run_groups(max_steps=17) == [0]
    (message,) = job.run_groups()
    assert "at step 17" in message and "discard_epoch_end=True" in message
    assert job.run_groups(discard_epoch_end=True) == [job.run_plain()] == [3]


@pytest.mark.parametrize(("max_steps", "best_weight"), [(17, 10), (20, 20)])
def test_continuation_that_loses_no_change_is_accepted(tmp_path, max_steps, best_weight):
    job = ScriptJob(tmp_path, track_best)
    assert job.run_groups(max_steps=max_steps, best_weight=best_weight) == [0]
    assert job.run_groups(best_weight=best_weight) == [0]


def delete_markers(directory):
    """An upload or a backup of the steps does not have them."""
    (marker,) = directory.rglob("*-epoch-end-*")
    marker.unlink()


def test_continuation_without_the_marker_files_is_refused(tmp_path):
    job = ScriptJob(tmp_path, track_best)
    assert job.run_groups(max_steps=17) == [0]
    delete_markers(tmp_path)
    (message,) = job.run_groups()
    assert "may have changed" in str(message)
    assert job.run_groups(discard_epoch_end=True) == [3]


def stop_by_trigger(script, stop_step):
    def request_stop(_):
        if training.weight == stop_step:
            training.accelerator.set_trigger()
        training.accelerator.check_trigger()

    training, epoch_ends = Training(script), SavedValues(count=0)
    training.accelerator.register_for_checkpointing(epoch_ends)
    try:
        for _ in training.iter_epochs(1):
            training.run_epoch(run_after_step=request_stop)
            epoch_ends.count += 1
    except ConfigurationError:
        return "refused"
    return epoch_ends.count


@parametrize_trigger("has_lost_markers", False, True, "no step records a stop that follows it")
def test_continuation_after_a_stop_is_refused(tmp_path, has_lost_markers):
    job = ScriptJob(tmp_path, stop_by_trigger)
    assert job.run_groups(stop_step=5) == [1]
    if has_lost_markers:
        delete_markers(tmp_path)
    check_promise(job.run_groups(stop_step=None) == ["refused"])


def test_continuation_on_copied_directories_is_refused(tmp_path):
    (original := tmp_path / "original").mkdir()
    assert ScriptJob(original, stop_by_trigger).run_groups(stop_step=5) == [1]
    copy = shutil.copytree(original, tmp_path / "copy")
    assert ScriptJob(copy, stop_by_trigger).run_groups(stop_step=None) == ["refused"]


def break_from_held_iterator(script, max_steps, increment):
    training, epoch_ends = Training(script), SavedValues(count=0)
    training.accelerator.register_for_checkpointing(epoch_ends)
    try:
        for _ in training.iter_epochs(1, max_steps=max_steps):
            batches = enumerate(training.loader)
            for _, batch in batches:
                training.accelerator.backward(-training.model(batch).mean())
                training.optimizers[0].step()
                training.model.zero_grad()
                if training.accelerator.completed_steps == max_steps:
                    break
            epoch_ends.count += increment
    except ConfigurationError:
        return "refused"
    return training.weight


@parametrize_trigger("increment", 0, 1, "the end of a loop over a held iterator is not observed")
def test_continuation_after_a_held_iterator_is_refused_only_for_a_change(tmp_path, increment):
    job = ScriptJob(tmp_path, break_from_held_iterator)
    assert job.run_groups(max_steps=3, increment=increment) == [3]
    expected = "refused" if increment else 6
    check_promise(job.run_groups(max_steps=6, increment=increment) == [expected])


def count_ended_runs(script):
    return JobOptions({}).run_number


def exit_in_loop(script, statement, has_block):
    training = Training(script)
    logging.getLogger("epochfence.accelerate.exits").addHandler(logging.FileHandler("errors"))
    with suppress(SystemExit), training.accelerator.join_job() if has_block else nullcontext():
        for _ in training.iter_epochs(2):
            training.run_epoch()
            training.accelerator.wait_for_everyone()
            if statement == "break":
                break
            if statement == "raise":
                raise SystemExit(0)
            if statement == "alias":
                exit_process(0)
            sys.exit(0 if statement == "exit" else 1)
    atexit._run_exitfuncs()
    return "with accelerator.join_job()" in Path("errors").read_text()


@pytest.mark.parametrize(
    ("statement", "has_block", "run_count"),
    [
        ("break", False, 1),
        ("exit", True, 1),
        ("failure", True, 0),
        ("exit", False, 0),
        ("failure", False, 0),
    ],
)
def test_exit_with_code_zero_ends_the_run_inside_join_job(
    tmp_path, statement, has_block, run_count
):
    job = ScriptJob(tmp_path, exit_in_loop)
    (has_advice,) = job.run_groups(statement=statement, has_block=has_block)
    assert has_advice == (not has_block and statement != "break")
    assert ScriptJob(tmp_path, count_ended_runs).run_groups() == [run_count]


@pytest.mark.parametrize("statement", ["exit", "alias", "raise"])
@parametrize_trigger("has_block", True, False, "neither a generator nor atexit sees the exit code")
def test_exit_with_code_zero_ends_the_run(tmp_path, statement, has_block):
    ScriptJob(tmp_path, exit_in_loop).run_groups(statement=statement, has_block=has_block)
    (run_count,) = ScriptJob(tmp_path, count_ended_runs).run_groups()
    check_promise(run_count == 1, run_count)


def leave_block(script, exit_code):
    training = Training(script)
    with suppress(SystemExit), training.accelerator.join_job():
        for _ in zip(range(1), training.iter_epochs(2), strict=False):
            training.run_epoch()
            if exit_code is not None:
                raise SystemExit(exit_code)
    atexit._run_exitfuncs()


@pytest.mark.parametrize(("exit_code", "run_count"), [(None, 1), (0, 1), (1, 0)])
def test_end_of_join_job_decides_whether_the_run_ends(tmp_path, exit_code, run_count):
    ScriptJob(tmp_path, leave_block).run_groups(exit_code=exit_code)
    assert ScriptJob(tmp_path, count_ended_runs).run_groups() == [run_count]


def end_loop_by_wrapper(script, wrapper):
    training = Training(script)
    limit_epochs = {"zip": partial(zip, range(1)), "islice": lambda epochs: islice(epochs, 1)}
    for _ in limit_epochs[wrapper](training.iter_epochs(2)):
        training.run_epoch()
    atexit._run_exitfuncs()


@pytest.mark.parametrize("wrapper", ["zip", "islice"])
def test_wrapper_that_ends_before_the_epochs_ends_the_run(tmp_path, wrapper):
    ScriptJob(tmp_path, end_loop_by_wrapper).run_groups(wrapper=wrapper)
    assert ScriptJob(tmp_path, count_ended_runs).run_groups() == [1]


def train_stage(script, stage, max_steps):
    options = {**script.options, "stage": stage}
    training = Training(SimpleNamespace(group=script.group, options=options))
    for _ in training.iter_epochs(3, max_steps=max_steps):
        training.run_epoch()
    return training.weight


def test_ended_stage_trains_no_further_step(tmp_path):
    job = ScriptJob(tmp_path, train_stage)
    assert job.run_groups(stage="first", max_steps=10) == [10]
    assert job.run_groups(stage="second", max_steps=20) == [20]
    assert job.run_groups(stage="first", max_steps=30) == [20]
    assert job.run_groups(stage="second", max_steps=30) == [30]
