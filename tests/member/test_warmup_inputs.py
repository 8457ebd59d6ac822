"""All ranks of a group compute a warm-up with the same inputs, whatever their records hold."""

import json
import time

import pytest
from member.test_warmup_check import ScaledTrainer


class CountingTrainer(ScaledTrainer):
    source = "noise"

    def compute_gradients(self, step):
        self.record_event("inputs", contributor_count=step.contributor_count)
        return super().compute_gradients(step)


@pytest.mark.parametrize("rank", [0, 1])
def test_ranks_with_different_records_get_one_contributor_count(start_job, rank):
    def restart_members():
        start_time = time.time()
        for member in members:
            job.start(member)
            member.is_exit_expected = True
        return start_time

    job = start_job(CountingTrainer, group_count=1, group_size=2)
    job.wait_for_more_steps()
    job.kill(*(members := job.get_all_members()))
    restart_members()
    assert 0 not in job.wait_for_exit(*members)
    paths = sorted({p for each in members for p in each.data_directory.rglob("warmup-check.json")})
    record = json.loads(paths[rank].read_text())
    record["first_repetition"]["inputs"]["contributor_count"] = 7  # As in a larger epoch.
    paths[rank].write_text(json.dumps(record))
    paths[1 - rank].unlink()
    start_time = restart_members()
    events = [job.wait_for_event("inputs", start_time, rank=each) for each in (0, 1)]
    assert [event.contributor_count for event in events] == [7, 7]
