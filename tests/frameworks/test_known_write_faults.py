"""Known issues of the integrations' file writes, and of parameters that a callback unfreezes."""

from pathlib import Path

import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_output import write_text
from frameworks.test_trainer_scripts import Model, create_trainer
from jobs.known_issues import check_promise, mark_known_issue

from epochfence import ConfigurationError
from epochfence.frameworks import output, work_directory
from epochfence.frameworks.output import OutputWriter


@mark_known_issue("the check and the rename are not atomic")
def test_writer_that_pauses_before_its_rename_replaces_no_later_step(tmp_path, monkeypatch):
    def move_after_pause(source, destination):
        monkeypatch.setattr(output, "move_entries", work_directory.move_entries)
        assert write_text(tmp_path / "last", "a", 10, 1) == "a 10 1"
        work_directory.move_entries(source, destination)

    monkeypatch.setattr(work_directory, "LOCK_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(output, "move_entries", move_after_pause)
    content = write_text(tmp_path / "last", "a", 5, 0)
    check_promise(content == "a 10 1", content)


@mark_known_issue("the files of an existing directory are renamed one by one")
def test_interrupted_overwrite_leaves_the_files_of_one_step(tmp_path, monkeypatch):
    path, names, replace_path = tmp_path / "last", ("model", "optimizer"), Path.replace

    def write_step(step_index):
        def write_files(directory):
            Path(directory).mkdir()
            for name in names:
                Path(directory, name).write_text(str(step_index))

        OutputWriter("a", step_index, 0, is_training=True).write_path(path, write_files)

    def exit_after_rename(source, target):
        replace_path(source, target)
        raise SystemExit

    write_step(5)
    monkeypatch.setattr(Path, "replace", exit_after_rename)
    with pytest.raises(SystemExit):
        write_step(10)
    steps = {(path / name).read_text() for name in names}
    check_promise(len(steps) == 1, steps)


def unfreeze_in_callback(script):
    class BackboneModel(Model):
        def forward(self, labels):
            return {"loss": -self.weight - self.backbone}

    class UnfreezingCallback(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            model.backbone.requires_grad = state.global_step >= 3

    model = BackboneModel()
    model.backbone = torch.nn.Parameter(torch.zeros(()), requires_grad=False)
    trainer = create_trainer(script, model, num_train_epochs=1)
    trainer.optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    trainer.add_callback(UnfreezingCallback())
    try:
        trainer.train()
    except ConfigurationError as error:
        return str(error)
    return model.backbone.item()


@mark_known_issue("the gradient layout is fixed before the first step")
def test_trainer_callback_unfreezes_a_parameter(tmp_path):
    (result,) = ScriptJob(tmp_path, unfreeze_in_callback).run_groups()
    check_promise(not isinstance(result, str), result)
    assert result == 7
