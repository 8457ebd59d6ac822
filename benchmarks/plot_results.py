"""Draws the plots of docs/performance.md from the samples in benchmarks/results/."""

import json
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

RESULT_DIRECTORY = Path(__file__).parent / "results"
IMAGE_DIRECTORY = Path(__file__).parents[1] / "docs" / "images"


def plot_stalls() -> None:
    cases = json.loads((RESULT_DIRECTORY / "stalls.json").read_text())
    figure, axes = plt.subplots(figsize=(7, 3), layout="constrained")
    for system in ("epochfence", "torchft"):
        points = [(stall, name) for name, case in cases.items() for stall in case[system]]
        axes.scatter(*zip(*points, strict=True), label=system, alpha=0.6)
    axes.set(xscale="log", xlabel="Stall in seconds, one point per fault")
    axes.invert_yaxis()
    figure.legend(loc="outside upper center", ncols=2)
    figure.savefig(IMAGE_DIRECTORY / "performance-stalls.png")


def plot_all_reduce() -> None:
    result = json.loads((RESULT_DIRECTORY / "all-reduce.json").read_text())
    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    for label, runs in result["milliseconds"].items():
        axes.loglog(result["kib"], np.median(runs, axis=0), "o-", label=label)
        axes.fill_between(result["kib"], np.min(runs, axis=0), np.max(runs, axis=0), alpha=0.2)
    axes.set(xlabel="Payload in KiB", ylabel="Milliseconds: median and range of 3 runs")
    axes.legend()
    figure.savefig(IMAGE_DIRECTORY / "performance-all-reduce.png")


if __name__ == "__main__":
    plot_stalls()
    plot_all_reduce()
