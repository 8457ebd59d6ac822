"""Rotation of the Lightning checkpoints of steps that a rollback has abandoned."""

from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, describe_checkpoints, fit_module
from jobs.known_issues import check_promise, parametrize_trigger
from lightning.pytorch.callbacks import ModelCheckpoint


def change_scores_after_rollback(script, filename):
    module = Module(lambda weight: 100 - weight + script.is_rolled_back)
    callback = ModelCheckpoint("output", filename, monitor="error")
    fit_module(script, module, max_epochs=4, callbacks=[callback])
    return describe_checkpoints(callback)


@parametrize_trigger("filename", "{step}", "{step}-{error:.0f}", "no repeated step reuses its name")
def test_checkpoint_of_an_abandoned_step_is_rotated(tmp_path, filename):
    job = ScriptJob(tmp_path, change_scores_after_rollback, retention_interval=0.01)
    (result,) = job.run_groups(rollback=(22, range(11, 20)), filename=filename)
    best_name, best_score = result["best"]
    assert (best_score, result["state"]) == (61, {"weight": 40})
    check_promise(result["files"] == [best_name], result["files"])
