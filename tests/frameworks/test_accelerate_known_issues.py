"""The known issues of the Accelerate integration."""

import pytest
from frameworks.script_job import ScriptJob, roll_back_during_update
from frameworks.test_accelerate_scripts import Training


def count_steps(script):
    training, calls = Training(script), []
    for _ in training.iter_epochs(1):
        training.run_epoch(run_after_step=calls.append)
    return len(calls)


@pytest.mark.xfail(strict=True, reason="a script's variables are not saved")
def test_unregistered_counter_survives_a_kill(tmp_path):
    assert ScriptJob(tmp_path, count_steps).run_groups(kill_steps=(4,)) == [10]


def count_applied_steps(script, aborted_step):
    """The first attempt of `aborted_step` is aborted. Without one, step 11 returns to step 0."""

    def corrupt_gradient(gradient):
        return gradient * (factors.pop() if factors and training.weight == aborted_step - 1 else 1)

    def count_step(_):
        counts[-1] += training.accelerator.sync_gradients

    training, factors, counts = Training(script), [float("nan")] * bool(aborted_step), []
    if not aborted_step:
        roll_back_during_update(training.model.weight, 11)
    training.model.weight.register_hook(corrupt_gradient)
    for _ in training.iter_epochs(2):
        counts.append(0)
        training.run_epoch(run_after_step=count_step)
    return counts


NO_EPILOGUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="step 0 has no epilogue to repeat"
)


@pytest.mark.parametrize("aborted_step", [11, 1, pytest.param(None, marks=NO_EPILOGUE)])
def test_each_epoch_has_an_applied_step(tmp_path, aborted_step):
    (counts,) = ScriptJob(tmp_path, count_applied_steps).run_groups(aborted_step=aborted_step)
    assert 0 not in counts
