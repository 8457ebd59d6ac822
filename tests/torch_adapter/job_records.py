"""What members record for a plain loop to repeat: each step's batches, and their samples."""

import json
import os


class Recorder:
    def __init__(self, directory):
        self.group, self.rank = (int(os.environ[f"EPOCHFENCE_{n}"]) for n in ("GROUP", "RANK"))
        self.path = directory / f"records-{self.group}-{self.rank}.jsonl"
        self.is_first_run = not self.path.exists()

    def write_record(self, **fields):
        with self.path.open("a") as record_file:
            record_file.write(json.dumps({"group": self.group, **fields}) + "\n")

    def record_saved_step(self, saved):
        batches = sorted(saved.batch_indexes.items())
        self.write_record(
            step=saved.index, batches=batches, metrics=saved.metrics, sums=saved.metric_sums
        )


def read_saved_steps(directory, rank=0):
    """Return the records of steps 1 and up, each with its contributors' records by group."""
    paths = directory.glob(f"records-*-{rank}.jsonl")
    records = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    batches = {(r["step"], r["group"], r["batch"]): r for r in records if "batch" in r}
    steps = {}
    for record in (record | {"group": None} for record in records if "batches" in record):
        assert steps.setdefault(record["step"], record) == record
    return [
        steps[index] | {"batches": [batches[index, *key] for key in steps[index]["batches"]]}
        for index in range(1, max(steps) + 1)
    ]
