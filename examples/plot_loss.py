"""Runs train_transformer.py with and without kills, and plots both beside a plain PyTorch loop.

The plain loop trains in this process on the batches that the job with kills recorded. The script
fails if their final weights differ by more than summation error, which a second plain loop shows by
reversing the samples of each step. All runs use float64, since float32's summation error would hide
one wrong batch. It needs matplotlib.

    python examples/plot_loss.py --output docs/images/loss.png
"""

import argparse
import copy
import json
import re
import statistics
import sys
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import matplotlib.pyplot as plt
import torch
from language_model import LanguageModel, create_optimizer, load_datasets

from epochfence.testing.cluster import Cluster
from epochfence.torch.data.sampling import SampleOrder

GROUP_COUNT = 3
BATCH_SIZE = 16
TIMEOUT_SECONDS = 600
MAX_DISTANCE = 1e-8
FLOAT64_RUNNER = (
    "import runpy, sys, torch; torch.set_default_dtype(torch.float64); del sys.argv[0]; "
    "runpy.run_path(sys.argv[0], run_name='__main__')"
)
LOSS_PATTERN = re.compile(r"^step (\d+): batch (\d+), loss ([\d.]+)", re.MULTILINE)


@dataclass
class Run:
    batch_indexes: list[list[int]]
    losses: list[float]
    weights: dict[str, torch.Tensor]


def run_job(directory: Path, step_count: int, kill_steps: Sequence[int]) -> Run:
    script, output = Path(__file__).with_name("train_transformer.py"), directory / "weights.pt"
    options = [f"--steps={step_count}", f"--batch-size={BATCH_SIZE}", f"--output={output}"]
    command = [sys.executable, "-c", FLOAT64_RUNNER, str(script), *options, "--log-interval=1"]
    environment = {"OMP_NUM_THREADS": "1", "PYTHONPATH": str(script.parent)}
    with Cluster(
        directory, group_count=GROUP_COUNT, command=command, environment=environment
    ) as job:
        job.start_all()
        for index, step in enumerate(kill_steps):
            job.wait_for_groups(range(GROUP_COUNT), TIMEOUT_SECONDS)
            job.wait_for_step(step, TIMEOUT_SECONDS)
            job.restart(*job.get_members(index % GROUP_COUNT), wipe=True)
        members = job.get_members(*range(GROUP_COUNT))
        job.wait_for_exit(*members, timeout=TIMEOUT_SECONDS)
        log = "".join(member.read_log() for member in members)
    # If a step was repeated after an abort, its last loss counts.
    losses = {
        (int(step), int(batch)): float(loss) for step, batch, loss in LOSS_PATTERN.findall(log)
    }
    events = [
        json.loads(line)
        for path in (directory / "history").glob("*.jsonl")
        for line in path.read_text().splitlines()
    ]
    runs = {e["body"]["index"]: e["body"]["batch_runs"] for e in events if e.get("kind") == "saved"}
    batches = {
        step: sorted(first + offset for _, first, length in runs[step] for offset in range(length))
        for step in range(1, step_count + 1)
    }
    means = [
        statistics.mean(losses[step, batch] for batch in indexes if (step, batch) in losses)
        for step, indexes in batches.items()
    ]
    return Run(list(batches.values()), means, torch.load(output))


def train_plain_loop(
    model: LanguageModel, batch_indexes: list[list[int]], is_reversed: bool
) -> Run:
    dataset = load_datasets()[0]
    optimizer, scheduler = create_optimizer(model, len(batch_indexes))
    order = SampleOrder(len(dataset), BATCH_SIZE, 0, 1, seed=0, shuffle=True, first_batch_index=0)
    losses = []
    for indexes in batch_indexes:
        samples = [sample for index in indexes for sample in order.read_part(index)]
        loss = model(*dataset[samples[::-1] if is_reversed else samples])
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        losses.append(loss.item())
    return Run(batch_indexes, losses, model.state_dict())


def compute_distance(run: Run, reference: Run) -> float:
    """Return the distance of the final weights, relative to their norm."""
    actual, expected = (
        torch.nn.utils.parameters_to_vector(r.weights.values()) for r in (run, reference)
    )
    return float((actual - expected).norm() / expected.norm())


def plot_runs(faulty: Run, fault_free: Run, plain: Run, reordered: Run, output: Path) -> None:
    figure, (loss_axes, error_axes, group_axes) = plt.subplots(
        3, sharex=True, figsize=(8, 6), height_ratios=(4, 2, 1), layout="constrained"
    )
    steps = range(1, len(plain.losses) + 1)
    loss_axes.plot(steps, fault_free.losses, color="0.65", linewidth=1.2, label="no faults")
    loss_axes.plot(steps, faulty.losses, color="C0", linewidth=1.2, label="with kills and heals")
    label = "plain PyTorch on the batches of the run with kills"
    loss_axes.plot(steps[::8], plain.losses[::8], "o", color="C1", markersize=3, label=label)
    loss_axes.set(ylabel="training loss\n(nats per byte)", title="train_transformer.py on 3 groups")
    loss_axes.legend(frameon=False)
    for run, color, label in (
        (reordered, "C1", "plain PyTorch, other summation order"),
        (faulty, "C0", "with kills and heals"),
    ):
        errors = [abs(a - b) for a, b in zip(run.losses, plain.losses, strict=True)]
        error_axes.semilogy(steps, errors, ".", color=color, markersize=2, label=label)
    error_axes.set(ylabel="loss difference from\nplain PyTorch", ylim=(1e-8, 1))
    error_axes.legend(frameon=False, ncols=2, loc="upper left", markerscale=4)
    group_axes.step(steps, list(map(len, faulty.batch_indexes)), where="mid", color="C0")
    group_axes.set(xlabel="step", ylabel="contributing\ngroups", yticks=(1, 2, 3), ylim=(0.6, 3.4))
    figure.align_ylabels()
    figure.savefig(output, dpi=110)


def compare_runs() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=800)
    parser.add_argument("--output", type=Path, default=Path("loss.png"))
    arguments = parser.parse_args()
    torch.set_default_dtype(torch.float64)
    torch.manual_seed(0)
    model = LanguageModel()
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor() as pool:
        fault_free = pool.submit(run_job, Path(name) / "fault-free", arguments.steps, ())
        kill_steps = [arguments.steps * sixteenths // 16 for sixteenths in (1, 6, 11)]
        faulty = run_job(Path(name) / "faulty", arguments.steps, kill_steps)
        models = model, copy.deepcopy(model)
        plain, reordered = pool.map(
            train_plain_loop, models, [faulty.batch_indexes] * 2, (False, True)
        )
    plot_runs(faulty, fault_free.result(), plain, reordered, arguments.output)
    runs = {"with_kills": faulty, "reordered": reordered, "fault_free": fault_free.result()}
    distances = {key: compute_distance(run, plain) for key, run in runs.items()}
    print(json.dumps({"relative_distance_from_plain_loop": distances}))
    if not distances["with_kills"] < MAX_DISTANCE:
        sys.exit(f"the relative distance of the weights exceeds {MAX_DISTANCE}")


if __name__ == "__main__":
    compare_runs()
