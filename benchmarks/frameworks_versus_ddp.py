"""Times each framework integration beside the same program under DDP, on limited links.

Needs unshare, ip and tc. Runs alternate, and the time per step is the mean over a run.
"""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from contextlib import redirect_stdout
from functools import partial

import limited_links
import torch_jobs

MODES = ("ddp", "epochfence", "speculative")
WARMUP_STEP_COUNT = 5
LOGGING_INTERVAL = 10


def get_options(arguments):
    return {"speculative_callbacks": arguments.speculative}


def train_transformers(arguments, model, dataset, record_step):
    import transformers

    from epochfence.transformers import Trainer

    class Timer(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            record_step()

    model.register_forward_hook(lambda *values: {"loss": values[-1]})
    settings = transformers.TrainingArguments(
        "output",
        max_steps=arguments.steps,
        per_device_train_batch_size=arguments.batch_size,
        logging_steps=LOGGING_INTERVAL,
        save_strategy="no",
        use_cpu=True,
        disable_tqdm=True,
        ddp_find_unused_parameters=False,
    )
    samples = [{"inputs": inputs, "targets": targets} for inputs, targets in dataset]
    trainer_class = partial(Trainer, epochfence=get_options(arguments))
    if arguments.worker == "ddp":
        trainer_class = transformers.Trainer
    trainer_class(model, settings, train_dataset=samples, callbacks=[Timer]).train()


def train_lightning(arguments, model, dataset, record_step):
    import lightning
    import torch

    from epochfence.lightning import EpochfenceStrategy

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            self.log("loss", loss := self.model(*batch))
            return loss

        def on_train_batch_end(self, *_):
            record_step()

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

    module, is_ddp = Module(), arguments.worker == "ddp"
    module.model = model
    lightning.Trainer(
        strategy="ddp" if is_ddp else EpochfenceStrategy(**get_options(arguments)),
        num_nodes=arguments.groups if is_ddp else 1,
        max_steps=arguments.steps,
        gradient_clip_val=1.0,
        log_every_n_steps=LOGGING_INTERVAL,
        enable_progress_bar=False,
        enable_checkpointing=False,
    ).fit(module, torch.utils.data.DataLoader(dataset, arguments.batch_size, shuffle=True))


def train_accelerate(arguments, model, dataset, record_step):
    import accelerate
    import torch

    from epochfence.accelerate import Accelerator

    is_ddp = arguments.worker == "ddp"
    create_accelerator = partial(Accelerator, epochfence=get_options(arguments))
    accelerator = (accelerate.Accelerator if is_ddp else create_accelerator)(cpu=True)
    loader = torch.utils.data.DataLoader(dataset, arguments.batch_size, shuffle=True)
    optimizer = torch.optim.AdamW(model.parameters())
    model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
    for _ in (range if is_ddp else accelerator.iter_epochs)(1):
        for index, batch in enumerate(loader, 1):
            accelerator.backward(loss := model(*batch))
            accelerator.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
            record_step()
            if index % LOGGING_INTERVAL == 0:
                accelerator.log({"loss": loss.item()})
    accelerator.end_training()


PROGRAMS = {
    "transformers": train_transformers,
    "lightning": train_lightning,
    "accelerate": train_accelerate,
}


def run_worker(arguments):
    group = torch_jobs.prepare_worker(arguments.groups)
    os.environ.update(LOCAL_RANK="0", LOCAL_WORLD_SIZE="1", NODE_RANK=str(group))
    if arguments.worker == "epochfence":
        os.environ.update(RANK="0", WORLD_SIZE="1", NODE_RANK="0", MASTER_ADDR="127.0.0.1")
    import torch
    from language_model import LanguageModel, load_datasets

    torch.manual_seed(0)
    model, dataset, times = LanguageModel(arguments.width, arguments.layers), load_datasets()[0], []
    sample_count = arguments.steps * arguments.groups * arguments.batch_size
    samples = [dataset[index % len(dataset)] for index in range(sample_count)]
    with tempfile.TemporaryDirectory() as directory, redirect_stdout(sys.stderr):
        os.chdir(directory)
        train = PROGRAMS[arguments.frameworks[0]]
        train(arguments, model, samples, lambda: times.append(time.monotonic()))
    times = times[WARMUP_STEP_COUNT - 1 : -1]  # The last step includes the job's end.
    total = sum(parameter.double().sum().item() for parameter in model.parameters())
    print(json.dumps({"seconds": (times[-1] - times[0]) / (len(times) - 1), "total": total}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--frameworks", nargs="+", choices=PROGRAMS, default=list(PROGRAMS))
    parser.add_argument("--megabits", type=float, nargs="+", default=[200, 1000])
    defaults = {"groups": 4, "steps": 36, "repeats": 3, "width": 256, "layers": 4, "batch-size": 16}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--worker", choices=MODES[:2], help=argparse.SUPPRESS)
    parser.add_argument("--speculative", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.steps < WARMUP_STEP_COUNT + 2:
        parser.error(f"--steps must be at least {WARMUP_STEP_COUNT + 2}")
    if arguments.worker:
        return run_worker(arguments)
    limited_links.restart_in_private_network()
    limited_links.create_hosts(arguments.groups)
    for megabits in arguments.megabits:
        limited_links.limit_links(arguments.groups, megabits)
        for name in arguments.frameworks:
            times = {mode: [] for mode in MODES}
            for mode in MODES * arguments.repeats:
                worker = "ddp" if mode == "ddp" else "epochfence"
                options = ["--frameworks", name, *["--speculative"] * (mode == "speculative")]
                results = torch_jobs.run_workers(worker, arguments.groups, *options)
                if len({result["total"] for result in results}) != 1:
                    sys.exit(f"the {mode} workers of {name} ended with different weights")
                times[mode].append(round(1000 * max(result["seconds"] for result in results)))
            ratio = statistics.median(times["epochfence"]) / statistics.median(times["ddp"])
            print(f"{name}, {megabits:g} Mbit/s: ms per step {times}: {ratio - 1:+.1%}", flush=True)
    return None


if __name__ == "__main__":
    main()
