"""Files that the hooks at the start of an epoch or a step write by themselves."""

import os
import subprocess
import threading
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from lightning.pytorch.loggers import CSVLogger
from safetensors.torch import load_file, save_file
from torch.utils.data import DataLoader
from tqdm import tqdm

from epochfence import ConfigurationError
from epochfence.frameworks.hook_writes import StartHookGuard


def save_in_lightning_hooks(script):
    class SavingModule(Module):
        def on_train_epoch_start(self):
            torch.save(self.state_dict(), f"epoch-{self.global_step}.pt")
            self.trainer.save_checkpoint(f"{self.global_step}.ckpt")
            self.logger.log_metrics({f"weight_{self.global_step}": self.weight.item()})

        def on_train_batch_start(self, *_):
            torch.save(self.state_dict(), f"step-{self.global_step}.pt")

        def observe_batch(self, batch):
            torch.save(self.state_dict(), f"forward-{self.global_step}.pt")

    logger = CSVLogger("logs", flush_logs_every_n_steps=1)
    fit_module(script, SavingModule(), max_epochs=2, logger=logger)
    assert torch.load("10.ckpt")["state_dict"]["weight"] == 10


def save_in_trainer_hooks(script):
    class SavingCallback(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, model, **_):
            torch.save(model.state_dict(), f"epoch-{state.global_step}.pt")
            torch.save(model.state_dict(), "latest")

        def on_step_begin(self, args, state, control, model, **_):
            torch.save(model.state_dict(), f"step-{state.global_step}.pt")
            trainer.log({"weight": model.weight.item()})
            if state.global_step == 12:
                trainer.save_model("model")

    trainer = create_trainer(script, Model(), num_train_epochs=2, load_best_model_at_end=False)
    trainer.add_callback(SavingCallback)
    trainer.train()
    assert torch.load("latest")["weight"] == 10


@pytest.mark.parametrize(
    ("function", "file_count"), [(save_in_lightning_hooks, 42), (save_in_trainer_hooks, 22)]
)
def test_files_of_start_hooks_survive_a_kill(tmp_path, function, file_count):
    ScriptJob(tmp_path, function).run_groups(kill_steps=(14,))
    weights = {path.stem: torch.load(path)["weight"].item() for path in tmp_path.glob("*.pt")}
    assert weights == {name: int(name.partition("-")[2]) for name in weights}
    assert len(weights) == file_count


def write_array_in_hook(script, hook_name, idempotent_start_hooks):
    def write_array(*_, **__):
        np.save("weight.npy", model.weight.detach().numpy())

    options = {"idempotent_start_hooks": idempotent_start_hooks}
    try:
        if hook_name.startswith("on_train"):
            setattr(model := Module(), hook_name, write_array)
            fit_module(script, model, options=options, max_epochs=1)
        else:
            setattr(callback := transformers.TrainerCallback(), hook_name, write_array)
            script = SimpleNamespace(**vars(script), options=options)
            trainer = create_trainer(script, model := Model(), num_train_epochs=1)
            trainer.add_callback(callback)
            trainer.train()
    except ConfigurationError as error:
        return str(error)
    return None


@pytest.mark.parametrize(
    "hook_name", ["on_train_epoch_start", "on_train_batch_start", "on_epoch_begin", "on_step_begin"]
)
def test_other_write_is_refused_unless_it_is_declared(tmp_path, hook_name):
    job = ScriptJob(tmp_path, write_array_in_hook)
    (message,) = job.run_groups(hook_name=hook_name, idempotent_start_hooks=False)
    assert f"{hook_name} reads the weights and writes weight.npy" in message
    assert not (tmp_path / "weight.npy").exists()
    assert job.run_groups(hook_name=hook_name, idempotent_start_hooks=True) == [None]
    assert (tmp_path / "weight.npy").exists()


def call_hook(hook, path, *, is_repeated):
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters())
    owners = [SimpleNamespace(hook=hook)]
    with StartHookGuard(False).guard_hooks("hook", owners, [optimizer], is_repeated=is_repeated):
        hook(model, optimizer, path)


def save_safetensors(model, _, path):
    save_file(model.state_dict(), path)


def save_and_rename(model, _, path):
    torch.save(model, path.with_suffix(".partial"))
    os.replace(path.with_suffix(".partial"), path)


def write_prediction_and_catch(model, _, path):
    with suppress(Exception):
        path.write_text(str(model(torch.ones(1))))


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("hook", [save_safetensors, save_and_rename, write_prediction_and_catch])
def test_refusal_precedes_the_write(tmp_path, hook, is_repeated):
    (path := tmp_path / "file").write_text("original")
    with pytest.raises(ConfigurationError, match="reads the weights and writes"):
        call_hook(hook, path, is_repeated=is_repeated)
    assert path.read_text() == "original"


def test_file_that_is_opened_before_the_read_is_refused(tmp_path):
    def save_optimizer(_, optimizer, path):
        with path.open("wb") as file:
            torch.save(optimizer.state_dict(), file)

    with pytest.raises(ConfigurationError, match="reads the weights and writes"):
        call_hook(save_optimizer, tmp_path / "file", is_repeated=False)


def freeze_and_write(model, _, path):
    model.requires_grad_(False).eval().zero_grad()
    model.bias.requires_grad = not model.weight.requires_grad
    torch.save(torch.ones(model.weight.shape), path.with_suffix(".pt"))
    path.write_text(str(torch.load(path.with_suffix(".pt")).numel() * model.weight.numel()))


def copy_and_append(model, _, path):
    torch.nn.Linear(1, 1).load_state_dict(model.state_dict())
    output = torch.compile(lambda x: model(x), backend="eager", fullgraph=True)(torch.ones(1))
    with path.open("a") as file:
        file.write(str(len(output)))


def append_without_weights(model, _, path):
    with path.open("a") as file:
        file.write(str(model.weight.numel()))


def evaluate_with_workers(model, _, path):
    for batch in tqdm(DataLoader(torch.ones(1, 1), num_workers=1)):
        model(batch)
    append_without_weights(model, _, path)


@pytest.mark.parametrize(
    ("hook", "is_repeated"),
    [
        (freeze_and_write, True),
        (append_without_weights, True),
        (copy_and_append, False),
        (evaluate_with_workers, False),
    ],
)
def test_hook_that_replaces_no_file_with_weights_is_unaffected(tmp_path, hook, is_repeated):
    call_hook(hook, tmp_path / "file", is_repeated=is_repeated)
    assert (tmp_path / "file").read_text() == "1"


def test_repeated_hook_that_reads_the_weights_appends_nothing(tmp_path):
    for is_repeated in (False, True):
        call_hook(copy_and_append, tmp_path / "file", is_repeated=is_repeated)
    assert (tmp_path / "file").read_text() == "1"


def test_log_that_a_repeated_hook_opens_gets_later_lines(tmp_path):
    def open_log(model, _, path):
        files.append(path.open("a"))
        files[0].write(str(model.weight.item()))

    files = []
    (path := tmp_path / "file").write_text("original ")
    call_hook(open_log, path, is_repeated=True)
    with files[0] as file:
        file.write("later")
    assert path.read_text() == "original later"


def save_in_thread(model, _, path):
    threading.Thread(target=torch.save, args=(model.state_dict(), path)).start()


def write_in_process(model, _, path):
    subprocess.run(["tee", path], input=str(model.weight.item()), text=True, check=True)


@pytest.mark.parametrize("hook", [save_in_thread, write_in_process])
def test_write_by_another_thread_or_process_is_refused(tmp_path, hook):
    with pytest.raises(ConfigurationError, match="reads the weights and starts a"):
        call_hook(hook, tmp_path / "file", is_repeated=False)
    assert not (tmp_path / "file").exists()


def write_in_training_step(script):
    class WritingModule(Module):
        def observe_batch(self, batch):
            np.save(f"{self.global_step}.npy", self.weight.item())
            save_file(self.state_dict(), f"{self.global_step}.safetensors")
            with open("weights.txt", "a") as file:
                print(self.global_step, int(self.weight.item()), file=file)

    fit_module(script, WritingModule(), max_epochs=1)


def test_repeated_training_step_changes_no_file(tmp_path):
    ScriptJob(tmp_path, write_in_training_step).run_groups(kill_steps=(4,))
    for step_index in range(10):
        assert np.load(tmp_path / f"{step_index}.npy") == step_index
        assert load_file(tmp_path / f"{step_index}.safetensors")["weight"] == step_index
    lines = set((tmp_path / "weights.txt").read_text().splitlines())
    assert lines == {f"{step_index} {step_index}" for step_index in range(10)}
