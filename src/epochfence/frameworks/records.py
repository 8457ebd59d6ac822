"""The record of the saved step from which an output was written or removed."""

import json
from collections.abc import Mapping
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any
from uuid import uuid4

import xxhash

from epochfence.protocol.records import get_lineage_id
from epochfence.storage.files import sync_data, sync_directory

RECORD_VERSION = 5
"""Version 1 is the text `JOB STEP GROUP`. Version 3 has added `terms`, version 4 `files`, and
version 5 `write_index`."""
NO_JOB_ID = "none"
"""Of a write that precedes the creation of its job."""


def compute_file_digest(path: Path) -> str:
    digest = xxhash.xxh3_64()
    with path.open("rb") as file:
        while block := file.read(1 << 20):
            digest.update(block)
    return digest.hexdigest()


def find_term(terms: Mapping[str, int], step_index: int) -> str | None:
    started = [(first, term) for term, first in terms.items() if first <= step_index]
    return max(started)[1] if started else None


@dataclass(frozen=True)
class WriteRecord:
    job_id: str
    step_index: int
    """-1 for a name that is only reserved."""
    group: int
    generation: int = 0
    """The job's forced recoveries, after which step indexes repeat."""
    is_removed: bool = False
    details: Mapping[str, Any] = field(default_factory=dict)
    """The framework's description of a checkpoint, such as its score."""
    terms: Mapping[str, int] = field(default_factory=dict)
    """The first step of each recent term of the service. A restored backup keeps the job's id, but
    continues in a term that the abandoned history does not have."""
    files: Mapping[str, str] | None = field(default=None, compare=False)
    """The digest of each written file, by its path relative to the output's parent directory."""
    write_index: int = field(default=0, compare=False)
    """The number of earlier writes of the output in this step."""

    @property
    def lineage_id(self) -> str:
        return get_lineage_id(self.job_id)

    @property
    def sort_key(self) -> tuple[int, int, int]:
        fork_epoch = self.job_id.removeprefix(self.lineage_id).removeprefix("-r")
        return self.generation, int(fork_epoch or 0), self.step_index

    def is_newer_than(self, other: "WriteRecord") -> bool:
        return self.lineage_id == other.lineage_id and self.sort_key > other.sort_key

    def is_same_step(self, other: "WriteRecord") -> bool:
        """Return whether both are writes, or both removals, of one step of one history."""
        return replace(self, group=other.group, details=other.details) == other

    def find_term(self, step_index: int) -> str | None:
        return find_term(self.terms, step_index)

    def has_diverged_from(self, other: "WriteRecord") -> bool:
        """Return whether the last step that both histories have is known to differ."""
        terms = {each.find_term(min(self.step_index, other.step_index)) for each in (self, other)}
        return None not in terms and len(terms) > 1


def load_record(path: Path) -> WriteRecord | None:
    try:
        text = path.read_text()
        if text.startswith("{"):
            return WriteRecord(**json.loads(text)["record"])
        job_id, step_index, group = text.split()
        return WriteRecord(job_id, int(step_index), int(group))
    except (FileNotFoundError, ValueError):
        return None


def store_record(path: Path, record: WriteRecord) -> None:
    temporary = path.with_name(f"{uuid4().hex}.new")
    with temporary.open("w") as file:
        json.dump({"version": RECORD_VERSION, "record": asdict(record)}, file)
        file.flush()
        sync_data(file.fileno())
    temporary.replace(path)
    sync_directory(path.parent)
