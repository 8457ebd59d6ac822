"""Trains with torchtitan's Trainer and then with epochfence's, and records logs and final states.

The argument is a JSON object of settings. All ranks are forked, since the imports take seconds.
"""

import json
import multiprocessing
import os
import signal
import sys
import zlib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))

import torchtitan_on_cpu  # noqa: F401

# isort: split
import torch
import torchtitan.train
from debug_models import narrow_debug_models
from torch.distributed.tensor import DTensor, distribute_tensor
from torchtitan.config import ConfigManager
from torchtitan.hf_datasets.text_datasets import build_text_validation_dataloader

import epochfence.torchtitan

SETTINGS = json.loads(sys.argv[1])
TIMEOUT_SECONDS = 240


def get_canonical_name(name):
    return name.replace("_checkpoint_wrapped_module.", "")


@torch.no_grad()
def initialize_weights(model):
    """torchtitan's initial weights depend on the parallelism."""
    for name, parameter in model.named_parameters():
        if parameter.ndim > 1:
            generator = torch.Generator().manual_seed(zlib.crc32(get_canonical_name(name).encode()))
            values = 0.05 * torch.randn(parameter.shape, generator=generator)
            if isinstance(parameter, DTensor):
                mesh, placements = parameter.device_mesh, parameter.placements
                values = distribute_tensor(values, mesh, placements, src_data_rank=None)
            parameter.copy_(values)


def write_record(kind, **fields):
    group = os.environ["EPOCHFENCE_GROUP"]
    with open(f"records-{group}-{os.environ['RANK']}.jsonl", "a") as file:
        print(json.dumps({"kind": kind, **fields}), file=file)


class RecordingMixin:
    def train(self):
        for part in self.model_parts:
            initialize_weights(part)
        metrics = self.metrics_processor
        if not self.parallel_dims.pp_enabled or self.pp_has_last_stage:
            metrics.logger.log = lambda values, step: write_record(
                "log", step=step, ntokens_seen=self.ntokens_seen, **values
            )
        super().train()
        for part in self.model_parts:
            for name, tensor in part.state_dict().items():
                tensor = tensor.full_tensor() if isinstance(tensor, DTensor) else tensor
                values = tensor.flatten()[:: max(1, tensor.numel() // 64)].tolist()
                write_record("tensor", name=name, values=values)


class ReferenceTrainer(RecordingMixin, torchtitan.train.Trainer):
    def train(self):
        if self.parallel_dims.pp_enabled:
            self.discard_counts_of_shape_inference()
        if self.job_config.validation.enable and SETTINGS["does_reference_rewind"]:
            self.rebuild_validation_loader()
        super().train()

    def rebuild_validation_loader(self):
        """Each validation gets the samples of a newly started torchtitan process."""
        validator, validate = self.validator, self.validator.validate
        loader = validator.validation_dataloader

        def validate_from_start(*arguments):
            validator.validation_dataloader = build_text_validation_dataloader(
                loader.dp_world_size, loader.dp_rank, self.tokenizer, self.job_config, True
            )
            validate(*arguments)

        validator.validate = validate_from_start

    def discard_counts_of_shape_inference(self):
        """torchtitan's first bias update also counts the uninitialized tokens of that pass."""
        step_schedule = self.pp_schedule.step

        def run_first_step_twice(*arguments, losses, **keywords):
            self.pp_schedule.step = step_schedule
            step_schedule(*arguments, losses=[], **keywords)
            self.optimizers.zero_grad()
            for name, buffer in torch.nn.ModuleList(self.model_parts).named_buffers():
                if name.endswith("tokens_per_expert"):
                    buffer.zero_()
            step_schedule(*arguments, losses=losses, **keywords)

        self.pp_schedule.step = run_first_step_twice


class KilledTrainer(RecordingMixin, epochfence.torchtitan.Trainer):
    def forward_backward_step(self, **arguments):
        loss = super().forward_backward_step(**arguments)
        is_victim = (self.replica.settings.group, self.replica.settings.rank) == (1, 0)
        if is_victim and self.step >= SETTINGS["kill_step"] and not Path("killed").exists():
            Path("killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return loss


def run_rank(group, rank, rank_count, store_path):
    os.environ.update(EPOCHFENCE_GROUP=str(group), EPOCHFENCE_GROUP_SIZE=str(rank_count))
    os.environ.update(dict.fromkeys(("EPOCHFENCE_RANK", "RANK", "LOCAL_RANK"), str(rank)))
    store = torch.distributed.FileStore(store_path, rank_count)
    torch.distributed.init_process_group("gloo", store=store, rank=rank, world_size=rank_count)
    if group == "reference":
        ReferenceTrainer(ConfigManager().parse_args(SETTINGS["reference_arguments"])).train()
    else:
        config = ConfigManager().parse_args(SETTINGS["arguments"])
        KilledTrainer(config, stream_count=SETTINGS["stream_count"]).train()
    torch.distributed.barrier()


def start_group(group, rank_count, store_path):
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=run_rank, args=(group, rank, rank_count, store_path))
        for rank in range(rank_count)
    ]
    for process in processes:
        process.start()
    return processes


def wait_for_exit(processes, expected_code=0):
    for process in processes:
        process.join(TIMEOUT_SECONDS)
        assert process.exitcode == expected_code, process


def kill_processes(processes):
    for process in processes:
        process.kill()
        process.join()


os.environ.update(GLOO_SOCKET_IFNAME="lo", OMP_NUM_THREADS="1")
torch.set_num_threads(1)
if not os.environ.get("TORCHTITAN_FULL_WIDTH"):
    narrow_debug_models()
try:
    wait_for_exit(start_group("reference", SETTINGS["reference_rank_count"], "store-reference"))
    size = SETTINGS["group_size"]
    groups = [start_group(g, size, f"store-{g}") for g in range(SETTINGS["group_count"])]
    victim = groups.pop(1)
    wait_for_exit(victim[:1], -signal.SIGKILL)
    kill_processes(victim)
    if len(groups) == 1:  # It is no majority, so the job waits for the restart.
        groups.append(start_group(1, size, "store-restarted"))
    for processes in groups:
        wait_for_exit(processes)
finally:
    kill_processes(multiprocessing.active_children())
