"""`TrainerState.log_history` grows without bound, so it is kept in files and not in the state."""

import json
import time
from pathlib import Path
from typing import Any

from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME


class LogHistory:
    """Each process appends to its own file, and reads those of all."""

    def __init__(self, output_directory: Path, group: int) -> None:
        self._directory = output_directory / WORK_DIRECTORY_NAME / "log-history"
        self._directory.mkdir(parents=True, exist_ok=True)
        self._path = self._directory / f"group-{group}-{time.time_ns()}.jsonl"

    def append_entry(self, job_id: str | None, entry: dict[str, Any]) -> None:
        with self._path.open("a") as file:
            file.write(json.dumps([job_id, entry], default=str) + "\n")

    def read_entries(self, first_steps: dict[str, int], end_step: int) -> list[dict[str, Any]]:
        """Return the entries before `end_step`. Each job id is valid from its first step on."""
        entries: dict[tuple[Any, ...], dict[str, Any]] = {}
        lineage = sorted((step_index, job_id) for job_id, step_index in first_steps.items())
        for path in sorted(self._directory.iterdir()):
            for line in path.read_bytes().splitlines():
                try:
                    job_id, entry = json.loads(line)
                except ValueError:  # Incomplete, or damaged by a power loss.
                    continue
                owners = [owner for step_index, owner in lineage if step_index <= entry["step"]]
                if entry["step"] < end_step and owners[-1:] == [job_id]:
                    # The entry of a repeated epilogue has no grad_norm.
                    key = entry["step"], "loss" not in entry, *sorted(entry.keys() - {"grad_norm"})
                    entries[key] = entries.get(key, {}) | entry
        return [entries[key] for key in sorted(entries)]
