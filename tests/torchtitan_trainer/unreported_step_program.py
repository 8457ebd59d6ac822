"""Is killed between the save and the report of its last step, and then repeats the job."""

import json
import multiprocessing
import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))

import torchtitan_on_cpu  # noqa: F401

# isort: split
import torch
from debug_models import narrow_debug_models
from torchtitan.config import ConfigManager

from epochfence.torchtitan import Trainer

FINAL_STEP = 2


def run_trainer(is_killed):
    def record_log(values, step):
        if is_killed and step == FINAL_STEP:
            os.kill(os.getpid(), signal.SIGKILL)
        Path(f"logged-step-{step}").touch()

    store = torch.distributed.HashStore()
    torch.distributed.init_process_group("gloo", store=store, rank=0, world_size=1)
    options = [f"--training.steps={FINAL_STEP}", "--training.global_batch_size=-1"]
    trainer = Trainer(ConfigManager().parse_args([sys.argv[1], *options, "--metrics.log_freq=1"]))
    trainer.metrics_processor.logger.log = record_log
    trainer.train()
    training = trainer.job_config.training
    batch_count = trainer.ntokens_seen / (training.local_batch_size * training.seq_len)
    Path("counters.json").write_text(json.dumps([trainer.step, batch_count]))


os.environ.update(RANK="0", LOCAL_RANK="0", GLOO_SOCKET_IFNAME="lo")
narrow_debug_models()
for is_killed in (True, False):
    process = multiprocessing.get_context("fork").Process(target=run_trainer, args=(is_killed,))
    process.start()
    process.join()
    assert process.exitcode == -signal.SIGKILL * is_killed, process
