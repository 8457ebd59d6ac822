"""`TrainerState.log_history` grows without bound, so it is kept in files and not in the state."""

import json
import time
from collections import Counter
from pathlib import Path
from typing import Any

from epochfence.frameworks.records import find_term
from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME


class LogHistory:
    """Each process appends to its own file, and reads those of all.

    A line is `[job_id, entry, term]`, with the term that saved its step. 0.4.0 wrote no term.
    """

    def __init__(self, output_directory: Path, group: int) -> None:
        self._directory = output_directory / WORK_DIRECTORY_NAME / "log-history"
        self._directory.mkdir(parents=True, exist_ok=True)
        self._path = self._directory / f"group-{group}-{time.time_ns()}.jsonl"

    def append_entry(
        self, job_id: str | None, entry: dict[str, Any], terms: dict[str, int]
    ) -> None:
        line = [job_id, entry, find_term(terms, entry["step"])]
        with self._path.open("a") as file:
            file.write(json.dumps(line, default=str) + "\n")

    def read_entries(
        self, first_steps: dict[str, int], end_step: int, terms: dict[str, int]
    ) -> list[dict[str, Any]]:
        """Return the entries before `end_step`. A job id and its parent share its first step."""
        entries: dict[tuple[Any, ...], dict[str, Any]] = {}
        lineage = sorted((step_index, job_id) for job_id, step_index in first_steps.items())
        # Where no term is known, the entries of the latest process win.
        for path in sorted(self._directory.iterdir(), key=lambda p: p.name.rpartition("-")[2]):
            counts = Counter[tuple[Any, ...]]()  # A step may have several entries with equal keys.
            for line in path.read_bytes().splitlines():
                try:
                    job_id, entry, *rest = json.loads(line)
                except ValueError:  # Incomplete, or damaged by a power loss.
                    continue
                term = rest[0] if rest else None
                if term and find_term(terms, entry["step"]) not in (term, None):
                    continue  # A restored backup has abandoned its step.
                owners = [owner for step_index, owner in lineage if step_index < entry["step"]]
                is_valid = owners[-1:] == [job_id] or (entry["step"], job_id) in lineage
                if entry["step"] < end_step and is_valid:
                    # The entry of a repeated epilogue has no grad_norm.
                    kind = entry["step"], *sorted(entry.keys() - {"grad_norm"})
                    counts[job_id, kind] += 1  # A rollback repeats an epilogue under a new id.
                    key = *kind, counts[job_id, kind]
                    entries[key] = entries.get(key, {}) | entry
        return sorted(entries.values(), key=lambda entry: entry["step"])
