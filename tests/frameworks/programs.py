"""One training program per framework, which runs with and without epochfence."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import accelerate
import lightning
import torch
import transformers
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from torch.utils.data import DataLoader

from epochfence.accelerate import Accelerator
from epochfence.lightning import EpochfenceStrategy
from epochfence.transformers import Trainer

BATCH_SIZE = MICRO_BATCH_COUNT = 2
SAMPLE_COUNT = 60
MAX_NORM = 0.5


class RecordedBatches:
    """A batch sampler whose passes continue one list of micro-batches."""

    def __init__(self, batches, batches_per_step):
        self.batches, self._batches_per_step = batches, batches_per_step

    def __len__(self):
        return SAMPLE_COUNT // BATCH_SIZE // self._batches_per_step

    def __iter__(self):
        return (self.batches.pop(0) for _ in range(len(self)))


@dataclass
class Run:
    directory: Path
    record: Any = lambda kind, step_index, **values: None
    precision: str = "float32"
    epoch_count: int = 7
    evaluation_limit: int = 100
    """Training stops early after this many evaluations."""
    fatal_step: int | None = None
    """All groups are killed once it is saved."""
    options: dict = field(default_factory=dict)
    batches: RecordedBatches | None = None
    """The samples of each micro-batch, for a run without epochfence."""
    arguments: dict = field(default_factory=dict)
    dropout_rate: float = 0.0
    has_wrong_gradients: bool = False

    def create_model(self):
        torch.manual_seed(0)
        config = transformers.LlamaConfig(
            vocab_size=32,
            hidden_size=64,
            intermediate_size=288,
            num_hidden_layers=1,
            num_attention_heads=2,
            attention_dropout=self.dropout_rate,
        )
        model = transformers.LlamaForCausalLM(config)
        if self.has_wrong_gradients:
            model.lm_head.weight.register_hook(lambda gradient: gradient * 1.01)
        return model.bfloat16() if self.precision == "bfloat16" else model

    def create_loaders(self, *, is_masked=False):
        generator = torch.Generator().manual_seed(1)
        tokens = torch.randint(3, (SAMPLE_COUNT + 4, 12), generator=generator).cumsum(1) % 32
        samples = [{"input_ids": row, "labels": row.clone()} for row in tokens]
        for index, sample in enumerate(samples):
            sample["labels"][: is_masked * (index * index % 11)] = -100
        order = {"batch_sampler": self.batches} if self.batches else {"batch_size": BATCH_SIZE}
        return DataLoader(samples[:-4], **order), DataLoader(samples[-4:], batch_size=2)

    def create_optimizer(self, model):
        self.optimizer = torch.optim.AdamW(model.parameters(), lr=0.004, eps=1e-3)
        return self.optimizer


def train_transformers(run):
    class Recorder(transformers.TrainerCallback):
        def on_log(self, args, state, control, logs, **_):
            names = ("loss", "eval_loss", "learning_rate", "epoch", "num_input_tokens_seen")
            kind = next(name for name in ("loss", "eval_loss", "train_loss") if name in logs)
            run.record(kind, state.global_step, **{n: logs[n] for n in (*names, kind) if n in logs})

    model, (training, validation) = run.create_model(), run.create_loaders(is_masked=True)
    arguments = {
        "num_train_epochs": run.epoch_count,
        "per_device_train_batch_size": BATCH_SIZE,
        "gradient_accumulation_steps": MICRO_BATCH_COUNT,
        "max_grad_norm": MAX_NORM,
        "bf16": run.precision == "mixed",
        "logging_steps": 2,
        "eval_strategy": "epoch",
        "save_strategy": "epoch",
        "save_total_limit": 2,
        "load_best_model_at_end": True,
        "include_num_input_tokens_seen": "all",
        "train_sampling_strategy": "sequential",
        "use_cpu": True,
    }
    keywords = {
        "args": transformers.TrainingArguments(str(run.directory), **arguments | run.arguments),
        "train_dataset": training.dataset,
        "eval_dataset": validation.dataset,
        "optimizers": (run.create_optimizer(model), None),
        "callbacks": [Recorder, transformers.EarlyStoppingCallback(run.evaluation_limit - 1, 100)],
    }
    if run.batches:
        trainer = transformers.Trainer(model, **keywords)
        trainer.get_train_dataloader = lambda: training
    else:
        trainer = Trainer(model, **keywords, epochfence=run.options)
    trainer.train()
    trainer.save_model()
    trainer.save_state()
    logged_steps = [entry["step"] for entry in trainer.state.log_history]
    best_name = Path(trainer.state.best_model_checkpoint).name
    run.record("end", trainer.state.global_step, best=best_name, history=str(logged_steps))
    return model


class Module(lightning.LightningModule):
    def __init__(self, run):
        super().__init__()
        self.run, self.model = run, run.create_model()
        self.register_buffer("batch_count", torch.tensor(0))

    def training_step(self, batch, batch_index):
        loss = self.model(**batch).loss
        self.batch_count += 1
        self.log("loss", loss, on_epoch=True, batch_size=len(batch["labels"]))
        if batch_index == 9:
            self.log("occasional", 2 * loss)
        return loss

    def validation_step(self, batch, _):
        self.log("eval_loss", self.model(**batch).loss, sync_dist=True)

    def configure_optimizers(self):
        optimizer, schedulers = self.run.create_optimizer(self), torch.optim.lr_scheduler
        plateau = schedulers.ReduceLROnPlateau(optimizer, factor=0.7, patience=1, threshold=0.9)
        return [optimizer], [
            {"scheduler": schedulers.ExponentialLR(optimizer, 0.99), "interval": "step"},
            schedulers.ExponentialLR(optimizer, 0.9),
            {"scheduler": plateau, "monitor": "eval_loss"},
        ]


def train_lightning(run, module_class=Module):
    class Recorder(CSVLogger):
        def log_metrics(self, metrics, step):
            super().log_metrics(metrics, step)
            run.record(",".join(sorted(metrics)), step, **metrics)

    module, checkpoints = module_class(run), ModelCheckpoint(monitor="eval_loss", save_last=True)
    arguments = {
        "strategy": "auto" if run.batches else EpochfenceStrategy(**run.options),
        "max_epochs": run.epoch_count,
        "accumulate_grad_batches": MICRO_BATCH_COUNT,
        "gradient_clip_val": MAX_NORM,
        "precision": "bf16-mixed" if run.precision == "mixed" else 32,
        "log_every_n_steps": 2,
        "use_distributed_sampler": False,
        "logger": Recorder(run.directory),
        "callbacks": [checkpoints, EarlyStopping("eval_loss", 100, run.evaluation_limit - 1)],
    }
    trainer = lightning.Trainer(**arguments | run.arguments)
    trainer.fit(module, *run.create_loaders())
    counters = {"epoch": trainer.current_epoch, "batches": module.batch_count.item()}
    run.record("end", trainer.global_step, best=Path(checkpoints.best_model_path).name, **counters)
    return module.model


class EvaluationCounter:
    count = 0

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, state):
        self.count = state["count"]


def train_accelerate(run):
    class Recorder(accelerate.tracking.GeneralTracker):
        name, requires_logging_directory, tracker = "recorder", False, None

        def log(self, values, step):
            run.record(next(iter(values)), step, **values)

    arguments = {
        "gradient_accumulation_steps": MICRO_BATCH_COUNT,
        "mixed_precision": "bf16" if run.precision == "mixed" else "no",
        "log_with": Recorder(),
        "cpu": True,
        **run.arguments,
    }
    if run.batches:
        accelerator = accelerate.Accelerator(**arguments)
    else:
        options = run.options | {"batch_independent_metrics": ["eval_loss", "epoch"]}
        accelerator = Accelerator(**arguments, epochfence=options)
    model, counter, step_count, losses = run.create_model(), EvaluationCounter(), 0, []
    optimizer = run.create_optimizer(model)
    scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0.1, 35 * accelerator.num_processes)
    model, optimizer, scheduler, training, validation = accelerator.prepare(
        model, optimizer, scheduler, *run.create_loaders()
    )
    accelerator.register_for_checkpointing(counter)
    accelerator.init_trackers("test")
    for epoch in (range if run.batches else accelerator.iter_epochs)(run.epoch_count):
        for batch in training:
            with accelerator.accumulate(model):
                losses.append(model(**batch).loss)
                accelerator.backward(losses[-1])
                if accelerator.sync_gradients:
                    accelerator.clip_grad_norm_(model.parameters(), MAX_NORM)
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            if accelerator.sync_gradients:
                step_count = step_count + 1 if run.batches else accelerator.completed_steps
                loss = sum(losses[-2:]).item() / 2 if run.batches else accelerator.mean_loss
                if step_count % 2 == 0:
                    accelerator.log({"loss": loss, "rate": scheduler.get_last_lr()[0]}, step_count)
        with torch.no_grad():
            results = [accelerator.gather_for_metrics(model(**b).loss[None]) for b in validation]
        accelerator.log({"eval_loss": torch.cat(results).mean().item(), "epoch": epoch}, step_count)
        counter.count += 1
        accelerator.save_state(run.directory / f"epoch-{epoch}")
        if counter.count == run.evaluation_limit:
            break
    accelerator.wait_for_everyone()
    accelerator.save_model(model, run.directory)
    run.record("end", step_count, evaluations=counter.count)
    if accelerator.is_main_process:
        run.record("main", step_count)
    accelerator.end_training()
    return model


PROGRAMS = {
    "transformers": train_transformers,
    "lightning": train_lightning,
    "accelerate": train_accelerate,
}
