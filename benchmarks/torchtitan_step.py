"""Times a step of torchtitan's debug models with its own Trainer and with epochfence's.

Both get the same samples, processes and threads. torchtitan shards the model over its processes,
and epochfence runs one group per process. The runs alternate.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).parents[1] / "examples"
LOG_PATTERN = re.compile(r"(\S+ \S+) - root - INFO - step: +(\d+) +loss: +([\d.]+)")
LOG_INTERVAL = 5
PLAIN_PROGRAM = "import torchtitan_on_cpu, torchtitan.train as train; train.main(train.Trainer)"


def measure_step_seconds(command: list[object], directory: str, thread_count: int) -> float:
    """Return the mean step time between the second and the last log line."""
    environment = {
        **os.environ,
        "OMP_NUM_THREADS": str(thread_count),
        "PYTHONPATH": str(EXAMPLE_DIRECTORY),
        "GLOO_SOCKET_IFNAME": "lo",
        "HF_HOME": directory,
        "HF_HUB_OFFLINE": "1",
    }
    result = subprocess.run(
        list(map(str, command)), cwd=directory, env=environment, capture_output=True, text=True
    )
    if result.returncode:
        sys.exit(result.stderr)
    times = {
        int(step): datetime.fromisoformat(time)
        for time, step, _ in LOG_PATTERN.findall(result.stdout + result.stderr)
    }
    return (times[max(times)] - times[LOG_INTERVAL]).total_seconds() / (max(times) - LOG_INTERVAL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="llama3", choices=["llama3", "deepseek_v3"])
    for name, default in {"processes": 2, "threads": 4, "steps": 20, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--sequence-length", type=int, default=256)
    options = parser.parse_args()
    count, python = options.processes, sys.executable
    arguments = [
        f"--job.config_file={EXAMPLE_DIRECTORY / 'torchtitan_debug.toml'}",
        f"--model.name={options.model}",
        f"--training.steps={options.steps}",
        f"--training.seq_len={options.sequence_length}",
        "--training.local_batch_size=8",
        f"--training.global_batch_size={8 * count}",
        f"--metrics.log_freq={LOG_INTERVAL}",
        "--metrics.disable_color_printing",
    ]
    torchrun = ("torch.distributed.run", "--master-addr=127.0.0.1", f"--nproc-per-node={count}")
    launcher = ("epochfence", "run", f"--groups={count}", f"--batches-per-step={count}")
    commands = {
        "torchtitan": [*torchrun, "--no-python", python, "-c", PLAIN_PROGRAM],
        "epochfence": [*launcher, "--", python, EXAMPLE_DIRECTORY / "train_torchtitan.py"],
    }
    seconds: dict[str, list[float]] = {name: [] for name in commands}
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory() as directory:
            creation = [python, EXAMPLE_DIRECTORY / "torchtitan_on_cpu.py", f"{directory}/assets"]
            subprocess.run(creation, check=True)
            for name, command in commands.items():
                command = [python, "-m", *command, *arguments]
                seconds[name].append(measure_step_seconds(command, directory, options.threads))
                print(f"{name}: {seconds[name][-1]:.3f} s per step", flush=True)
    ratio = statistics.median(seconds["epochfence"]) / statistics.median(seconds["torchtitan"])
    print(f"ratio of the medians: {ratio:.2f}")


if __name__ == "__main__":
    main()
