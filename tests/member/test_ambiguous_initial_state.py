"""If all initial states differ, group 0's becomes step 0, as in DistributedDataParallel."""

import pytest
from member.test_initial_state import create_marked_job, run_to_final_marker

from epochfence.quorum.epochs.membership import ARRIVAL_LIMIT_SECONDS


@pytest.mark.parametrize(("source", "expected"), [("", 0), ("1", 7)])
def test_state_of_the_second_group_is_used_only_if_it_is_named(create_job, source, expected):
    environment = {"EPOCHFENCE_INITIAL_STATE_GROUP": source}
    job = create_marked_job(create_job, [0, 7], environment=environment)
    assert run_to_final_marker(job) == expected


def test_job_waits_for_group_zero_beyond_the_arrival_limit(create_job):
    options = {"progress_timeout": ARRIVAL_LIMIT_SECONDS}
    job = create_marked_job(create_job, [7, 1, 2], service_options=options)
    job.set_trainer(*job.get_members(0), marker=7, setup_seconds=ARRIVAL_LIMIT_SECONDS + 4)
    assert run_to_final_marker(job) == 7
