"""Prints the result of each argument's configuration, in one process since imports take seconds."""

import faulthandler
import json
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))

import torchtitan_on_cpu  # noqa: F401

# isort: split
import torch
import torchtitan.train
from debug_models import narrow_debug_models
from torchtitan.components.lr_scheduler import LRSchedulersContainer
from torchtitan.config import ConfigManager

from epochfence import ConfigurationError
from epochfence.torchtitan import Trainer, load_weights


class CustomStepTrainer(Trainer):
    def train_step(self, data_iterator):
        raise AssertionError


class CustomSchedulers(LRSchedulersContainer):
    def step(self):
        raise AssertionError


class CustomScheduleTrainer(Trainer):
    def train(self):
        self.lr_schedulers = CustomSchedulers(self.optimizers, lambda _: 1.0)
        super().train()


TRAINER_CLASSES = {c.__name__: c for c in (Trainer, CustomStepTrainer, CustomScheduleTrainer)}


def create_trainer(trainer_class, *arguments):
    """Selective checkpointing counts layers across models, and would wrap every other model's."""
    arguments = (
        sys.argv[1],
        "--model.name=deepseek_v3",
        "--activation_checkpoint.mode=none",
        *arguments,
    )
    return trainer_class(ConfigManager().parse_args(list(arguments)))


def save_checkpoint():
    """Return the weights of step 1 of torchtitan's Trainer."""
    options = ("--checkpoint.enable", "--checkpoint.no_last_save_model_only", "--training.steps=1")
    trainer = create_trainer(torchtitan.train.Trainer, *options, "--checkpoint.folder=stored")
    trainer.train()
    return list(trainer.model_parts[0].parameters())


def check_export(expected_model):
    command = [sys.executable, "-m", "epochfence", "export", "--data-dir=data", "--output=export"]
    environment = {name: value for name, value in os.environ.items() if "EPOCHFENCE" not in name}
    subprocess.run(command, env=environment, check=True, timeout=120)
    (model,) = create_trainer(torchtitan.train.Trainer).model_parts
    load_weights("export", model)
    assert model.layers["1"].moe.expert_bias.any()
    torch.testing.assert_close(model.state_dict(), expected_model.state_dict(), rtol=0, atol=0)


faulthandler.dump_traceback_later(200)  # After a timeout, the log then shows where it waited.
os.environ.update(RANK="0", LOCAL_RANK="0", GLOO_SOCKET_IFNAME="lo")
store = torch.distributed.HashStore()
torch.distributed.init_process_group("gloo", store=store, rank=0, world_size=1)
narrow_debug_models()
stored_weights, results = save_checkpoint(), {}
for configuration in sys.argv[2:]:
    class_name, *arguments = configuration.split()
    try:
        trainer = create_trainer(TRAINER_CLASSES[class_name], *arguments)
        trainer.train()
    except ConfigurationError as error:
        results[configuration] = str(error)
    else:
        (model,) = trainer.model_parts
        has_stored_weights = all(map(torch.equal, model.parameters(), stored_weights))
        results[configuration] = f"{trainer.step=}, {has_stored_weights=}"
        check_export(model)
Path("results.json").write_text(json.dumps(results))
