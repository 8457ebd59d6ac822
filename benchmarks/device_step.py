"""Times a GPT's step on an accelerator, in plain loops and in a job with as many processes.

Usage: python benchmarks/device_step.py [--groups 2] [--layers 24] [--repeats 3]
The processes share devices if the machine has too few, in the plain loops as in the job.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
from torch import nn

from epochfence.torch import Replica, select_device

VOCABULARY_SIZE, SEQUENCE_LENGTH, WARMUP_STEP_COUNT = 50304, 1024, 3


def create_model(layer_count, width):
    options = {"activation": "gelu", "batch_first": True, "norm_first": True, "dropout": 0.0}
    return nn.Sequential(
        nn.Embedding(VOCABULARY_SIZE, width),
        *(
            nn.TransformerEncoderLayer(width, width // 64, 4 * width, **options)
            for _ in range(layer_count)
        ),
        nn.Linear(width, VOCABULARY_SIZE),
    )


def run_process(arguments):
    device = select_device()
    torch.manual_seed(0)
    with device:
        model = create_model(arguments.layers, arguments.width)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4, fused=True)
    step_count, times, submit_seconds = WARMUP_STEP_COUNT + arguments.steps + 1, [], []

    def compute_loss():
        shape = arguments.micro_batch_size, SEQUENCE_LENGTH
        tokens = torch.randint(VOCABULARY_SIZE, shape, device=device)
        with torch.autocast(device.type, torch.bfloat16):
            return nn.functional.cross_entropy(model(tokens).flatten(0, 1), tokens.flatten())

    def compute_gradients(run_last_backward):
        times.append(time.perf_counter())
        for _ in range(arguments.micro_batches - 1):
            compute_loss().backward()
        run_last_backward(loss := compute_loss())
        return loss.item()

    if arguments.role == "plain":
        for _ in range(step_count):
            compute_gradients(torch.Tensor.backward)
            optimizer.step()
            optimizer.zero_grad()
    else:
        with Replica(model, optimizer) as replica:
            for _ in replica.iter_steps(step_count):
                loss = compute_gradients(replica.backward)
                start_time = time.perf_counter()
                replica.submit_gradients(metrics={"loss": loss})
                submit_seconds.append(time.perf_counter() - start_time)
    result = {
        "step_seconds": (times[-1] - times[-1 - arguments.steps]) / arguments.steps,
        "submit_seconds": statistics.median(submit_seconds or [0]),
        "state_gb": 3e-9 * sum(parameter.nbytes for parameter in model.parameters()),
        "peak_device_gb": 1e-9 * torch.accelerator.max_memory_allocated(),
    }
    with Path(arguments.output).open("a") as output:
        print(json.dumps(result), file=output)


def measure_role(role, arguments):
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory, "results.jsonl")
        command = [sys.executable, *sys.argv, f"--role={role}", f"--output={output}"]
        if role == "plain":
            processes = [
                subprocess.Popen(command, env={**os.environ, "LOCAL_RANK": str(index)})
                for index in range(arguments.groups)
            ]
        else:
            options = f"--groups={arguments.groups}", f"--data-dir={directory}/data"
            launcher = sys.executable, "-m", "epochfence", "run", "--max-restarts=0", *options
            processes = [subprocess.Popen([*launcher, "--", *command])]
        if any([process.wait() for process in processes]):  # noqa: C419
            raise SystemExit(f"a process of role {role} has failed")
        results = list(map(json.loads, output.read_text().splitlines()))
    return {key: round(max(result[key] for result in results), 3) for key in results[0]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    counts = {"groups": 2, "layers": 24, "width": 1024, "steps": 10, "repeats": 3}
    for name, default in (counts | {"micro-batch-size": 16, "micro-batches": 3}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--role", choices=["plain", "member"], help=argparse.SUPPRESS)
    parser.add_argument("--output", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not torch.accelerator.is_available():
        parser.error("this machine has no accelerator")
    if arguments.role:
        run_process(arguments)
        return
    for _ in range(arguments.repeats):
        plain, member = (measure_role(role, arguments) for role in ("plain", "member"))
        ratio = round(member["step_seconds"] / plain["step_seconds"], 3)
        print(json.dumps({"ratio": ratio, "plain": plain, "member": member}), flush=True)


if __name__ == "__main__":
    main()
