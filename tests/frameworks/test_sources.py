"""The frameworks' kinds of training data, their TensorBoard loggers, and calls after training."""

import socket

import datasets
import lightning
import pytest
import torch
import transformers
from frameworks import programs
from frameworks.test_refusals import reset_accelerate  # noqa: F401
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from torch.utils.data import DataLoader
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence import ConfigurationError, Replica
from epochfence.lightning import EpochfenceStrategy
from epochfence.transformers import Trainer

pytestmark = pytest.mark.usefixtures("cluster")


def create_dataset():
    rows = [[index] * 4 for index in range(24)]
    return datasets.Dataset.from_dict({"input_ids": rows, "labels": rows}).with_format("torch")


def list_logged_steps(directory, tag):
    (path,) = {path.parent for path in directory.rglob("events.*")}
    return [event.step for event in EventAccumulator(str(path)).Reload().Scalars(tag)]


@pytest.mark.parametrize("kind", ["random", "group_by_length", "stream", "workers"])
def test_subclass_of_a_trainer_gets_each_sample_once_per_epoch(tmp_path, kind):
    class RecordingTrainer(Trainer, transformers.Seq2SeqTrainer):
        def compute_loss(self, model, inputs, *arguments, **keywords):
            samples.extend(inputs["input_ids"][:, 0].tolist())
            return super().compute_loss(model, inputs, *arguments, **keywords)

    samples, dataset = [], create_dataset()
    arguments = transformers.Seq2SeqTrainingArguments(
        str(tmp_path / "output"),
        max_steps=8,
        per_device_train_batch_size=3,
        gradient_accumulation_steps=2,
        train_sampling_strategy="group_by_length" if kind == "group_by_length" else "random",
        dataloader_num_workers=2 * (kind == "workers"),
        report_to="tensorboard",
        logging_steps=4,
    )
    dataset = dataset.to_iterable_dataset() if kind == "stream" else dataset
    RecordingTrainer(
        programs.Run(tmp_path).create_model(), arguments, train_dataset=dataset
    ).train()
    assert samples[:6] == samples[6:12] == samples[12:18]  # Two warm-ups check the new job.
    del samples[:12]
    assert sorted(samples[:24]) == sorted(samples[24:]) == list(range(24))
    assert (samples[:24] == samples[24:]) == (kind == "stream")
    assert list_logged_steps(tmp_path, "train/loss") == [4, 8]


def test_lightning_trains_on_a_stream_and_validates_its_best_checkpoint(tmp_path):
    def run_fit(**limits):
        options = {"default_root_dir": tmp_path, "max_epochs": 2, "log_every_n_steps": 5}
        trainer = lightning.Trainer(strategy=EpochfenceStrategy(), **options, **limits)
        stream = DataLoader(create_dataset().to_iterable_dataset().with_format("torch"), 2)
        trainer.fit(programs.Module(programs.Run(tmp_path)), stream, validation)
        return trainer

    validation = DataLoader(create_dataset(), 8)
    with pytest.raises(ConfigurationError, match="set max_steps"):
        run_fit(logger=False)
    trainer = run_fit(limit_train_batches=5)
    expected_loss = trainer.callback_metrics["eval_loss"].item()
    assert trainer.validate(dataloaders=validation, ckpt_path="best") == [
        {"eval_loss": expected_loss}
    ]
    assert list_logged_steps(tmp_path / "lightning_logs" / "group_0", "loss_step") == [4, 9]


@pytest.mark.parametrize("framework", programs.PROGRAMS)
def test_all_reduce_overlaps_the_backward_pass_under_the_launcher(tmp_path, monkeypatch, framework):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        variables = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": listener.getsockname()[1]}
    variables |= {"RANK": 0, "LOCAL_RANK": 0, "WORLD_SIZE": 1, "GLOO_SOCKET_IFNAME": "lo"}
    for name, value in variables.items():
        monkeypatch.setenv(name, str(value))
    monkeypatch.setattr("epochfence.torch.backward.streaming.MIN_PART_BYTES", 0)
    parts, submit_part = [], Replica.submit_partial_gradients
    monkeypatch.setattr(
        Replica, "submit_partial_gradients", lambda *values: parts.append(submit_part(*values))
    )
    try:
        programs.PROGRAMS[framework](programs.Run(tmp_path, epoch_count=1))
    finally:
        if torch.distributed.is_initialized():
            torch.distributed.destroy_process_group()
    assert len(parts) == (2 + 15) * 3  # The warm-ups, the steps, and the matrices of the MLP.
