"""A training program that tests subclass, control through flag files and observe through events."""

import json
import os
import time
from dataclasses import asdict
from pathlib import Path
from typing import Any

import numpy as np

from epochfence import Replica, SavedStep, Step

FLAG_POLL_SECONDS = 0.01


def compute_gradient(weights: Any, batch_index: int) -> Any:
    """Depends on `weights`, so a gradient of a stale or aborted state gives a wrong result."""
    return 0.25 * weights + batch_index % 101


def compute_next_weights(weights: Any, gradient: Any, learning_rate: float = 0.125) -> Any:
    return 0.5 * weights + learning_rate * gradient


def get_flag_path(directory: Path, name: str, group: int | None, rank: int | None) -> Path:
    return directory / f"flag-{name}-{group}-{rank}"


class Trainer:
    """Keyword arguments override the class attributes."""

    final_step = 1 << 30
    compute_seconds = 0.02
    compile_seconds = 0.0
    """Added to the first computation. Above 0.1, learners warm up."""
    learning_rate = 0.125
    padding_bytes = 0
    """The size of a tensor that lengthens a heal. Each of its bytes changes in every step."""
    stall_timeout: float | None = None

    def __init__(self, directory: Path, **attributes: object) -> None:
        for name, value in attributes.items():
            assert hasattr(self, name), f"{type(self).__name__} has no attribute {name}"
            setattr(self, name, value)
        self.directory = directory
        self.group = int(os.environ["EPOCHFENCE_GROUP"])
        self.rank = int(os.environ["EPOCHFENCE_RANK"])
        self.state = self.create_state()
        self.replica = self.create_replica()

    def record_event(self, kind: str, **fields: object) -> None:
        event = {"kind": kind, "group": self.group, "rank": self.rank, "pid": os.getpid()}
        with (self.directory / "events.jsonl").open("ab", buffering=0) as event_file:
            event_file.write(json.dumps({**event, "time": time.time(), **fields}).encode() + b"\n")

    def has_flag(self, name: str) -> bool:
        return get_flag_path(self.directory, name, self.group, self.rank).exists()

    def consume_flag(self, name: str) -> bool:
        if is_set := self.has_flag(name):
            get_flag_path(self.directory, name, self.group, self.rank).unlink()
        return is_set

    def block_on_flag(self, name: str, step_index: int) -> None:
        if self.has_flag(name):
            self.record_event("blocked", index=step_index)
            while self.has_flag(name):
                time.sleep(FLAG_POLL_SECONDS)
            self.record_event("unblocked")

    def create_state(self) -> dict[str, np.ndarray]:
        generator = np.random.default_rng(int(os.environ.get("TRAINER_SEED", 0)))
        return {
            "weights": np.full(100, float(self.rank)),
            "step_index": np.array(0),
            "padding": generator.integers(256, size=self.padding_bytes, dtype=np.uint8),
        }

    def create_replica(self, **keywords: Any) -> Replica:
        keywords = {"on_saved": self.handle_saved, "stall_timeout": self.stall_timeout, **keywords}
        return Replica(self.state, self.apply_update, **keywords)

    def compute_gradients(self, step: Step) -> dict[str, np.ndarray]:
        self.record_event("compute", **asdict(step), state_index=int(self.state["step_index"]))
        self.block_on_flag("compute", step.index)
        if not step.is_warmup:
            self.block_on_flag("contribution", step.index)
        time.sleep(self.compute_seconds + self.compile_seconds)
        self.compile_seconds = 0
        gradient = compute_gradient(self.state["weights"], step.batch_index)
        if self.has_flag("non_finite") or self.consume_flag("non_finite_once"):
            gradient[-1] = np.nan
        return {"gradient": gradient}

    def apply_update(self, state: Any, gradients: Any, step_index: int) -> None:
        self.block_on_flag("apply", step_index)
        state["weights"][:] = compute_next_weights(
            state["weights"], gradients["gradient"], self.learning_rate
        )
        state["step_index"] += 1
        state["padding"] += 1
        if self.has_flag("flip_bit") or self.consume_flag("flip_bit_once"):
            state["weights"].view(np.uint8)[-8] ^= 1

    def handle_saved(self, saved: SavedStep) -> None:
        self.record_event("saved", **asdict(saved), **self.describe_state())

    def describe_state(self) -> dict[str, float]:
        return {"state_index": int(self.state["step_index"]), "weight": self.state["weights"][0]}

    def train(self) -> None:
        for step in self.replica.iter_steps(self.final_step):
            self.replica.submit_gradients(self.compute_gradients(step))

    def run(self) -> None:
        with self.replica:
            self.train()
        self.record_event("finished", **self.describe_state())
