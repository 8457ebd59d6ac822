"""A resume compares a stream with the last saved batch, unless the script changes that stream."""

from itertools import count

import lightning
import pytest
import torch
import transformers
from frameworks import test_lightning_scripts, test_trainer_scripts
from frameworks.script_job import ScriptJob
from lightning.pytorch.callbacks import LambdaCallback
from torch.utils.data import DataLoader, IterableDataset

from epochfence import ConfigurationError
from epochfence.accelerate import Accelerator
from epochfence.lightning import EpochfenceStrategy

EPOCH_STEPS = 20


class Stream(IterableDataset):
    def __init__(self, missing_item):
        self.missing_item, self.offset, self.read_count = missing_item, 0, 0

    def __len__(self):
        return EPOCH_STEPS

    def __iter__(self):
        for item in count():
            self.read_count += 1
            if item != self.missing_item:
                yield {"labels": float(item + self.offset)}


def train_accelerate(script, stream, final_step, begin_epoch, end_step, samples):
    accelerator, model = Accelerator(cpu=True), torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters())
    _, optimizer, loader = accelerator.prepare(model, optimizer, DataLoader(stream))
    for epoch in accelerator.iter_epochs(9, max_steps=final_step):
        begin_epoch(epoch)
        for batch in loader:
            samples.append(batch["labels"].item())
            accelerator.backward(model.weight.sum())
            optimizer.step()
            end_step(accelerator.completed_steps)


def train_lightning(script, stream, final_step, begin_epoch, end_step, samples):
    module = test_lightning_scripts.Module()
    module.observe_batch = lambda batch: samples.append(batch["labels"].item())
    callback = LambdaCallback(
        on_train_epoch_start=lambda trainer, _: begin_epoch(trainer.current_epoch),
        on_train_batch_end=lambda trainer, *_: end_step(trainer.global_step),
    )
    arguments = {"max_steps": final_step, "logger": False, "callbacks": callback}
    lightning.Trainer(strategy=EpochfenceStrategy(), **arguments).fit(module, DataLoader(stream))


def train_transformers(script, stream, final_step, begin_epoch, end_step, samples):
    class Callback(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            begin_epoch(state.global_step // EPOCH_STEPS)

        def on_step_end(self, args, state, control, **_):
            end_step(state.global_step)

    def record_sample(module, arguments, keywords):
        if module.training:
            samples.append(keywords["labels"].item())

    model = test_trainer_scripts.Model()
    model.register_forward_pre_hook(record_sample, with_kwargs=True)
    trainer = test_trainer_scripts.create_trainer(script, model, max_steps=final_step)
    trainer.train_dataset = stream
    trainer.add_callback(Callback)
    trainer.train()


PROGRAMS = {
    "accelerate": train_accelerate,
    "lightning": train_lightning,
    "transformers": train_transformers,
}


def train_on_stream(script, framework, final_step, missing_item=None, changed_in=None):
    """Return the last sample, or the error."""

    def begin_epoch(epoch):
        if changed_in == "epoch":  # Epoch 1 has the constructor's value.
            stream.offset = 1000 * (1 - epoch)

    def end_step(step_index):
        if changed_in == "step":
            stream.offset = 1000 * step_index

    stream, samples = Stream(missing_item), []
    if changed_in:
        stream.is_mutable = True
    try:
        PROGRAMS[framework](script, stream, final_step, begin_epoch, end_step, samples)
    except ConfigurationError as error:
        return str(error)
    return samples[-1]


@pytest.mark.parametrize("framework", PROGRAMS)
@pytest.mark.parametrize("saved_step", [EPOCH_STEPS, EPOCH_STEPS + 2])
def test_resume_on_a_stream_with_a_missing_item_is_refused(tmp_path, framework, saved_step):
    job = ScriptJob(tmp_path, train_on_stream)
    job.run_groups(framework=framework, final_step=saved_step)
    (error,) = job.run_groups(framework=framework, final_step=25, missing_item=17)
    assert f"batch {saved_step - 1} for group 0 and the last saved step" in str(error)
    assert job.run_groups(framework=framework, final_step=saved_step + 1) == [saved_step]


@pytest.mark.parametrize("framework", PROGRAMS)
@pytest.mark.parametrize(("changed_in", "expected"), [("epoch", 22), ("step", 22_022)])
def test_hooks_may_change_a_stream(tmp_path, framework, changed_in, expected):
    job = ScriptJob(tmp_path, train_on_stream)
    job.run_groups(framework=framework, final_step=EPOCH_STEPS, changed_in=changed_in)
    assert job.run_groups(framework=framework, final_step=23, changed_in=changed_in) == [expected]
