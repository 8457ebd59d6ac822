"""Two groups with different initial states, of which one may be a checkpoint."""

import pytest
from member.test_initial_state import create_marked_job, run_to_final_marker


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like unseeded weights")
def test_checkpoint_that_only_the_second_group_loaded_is_kept(create_job):
    assert run_to_final_marker(create_marked_job(create_job, [0, 7])) == 7
