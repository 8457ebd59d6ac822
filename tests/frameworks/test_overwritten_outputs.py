"""A job's rollback returns an output of a fixed name to the target step's version."""

from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from safetensors.torch import load_file


def overwrite_best(script):
    training = Training(script)
    for _ in training.iter_epochs(8):
        training.run_epoch()
        if not script.is_rolled_back:
            training.accelerator.save_model(training.model, "best")
    return load_file("best/model.safetensors")["weight"].item()


def test_rollback_restores_an_overwritten_checkpoint(tmp_path):
    assert ScriptJob(tmp_path, overwrite_best).run_groups(rollback=(22, range(11, 20))) == [10]
