"""A rollback to a step that an earlier `iter_steps` loop has computed."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest
from jobs.known_issues import check_promise, mark_known_issue
from torch_adapter.test_replica import cluster as cluster

from epochfence import Replica
from epochfence.errors import RestartRequiredError
from epochfence.protocol.service_messages import RollBackJob
from epochfence.transport.client import send_command

FINAL_STEP = 1 << 30


def create_replica():
    def apply_update(state, gradients, _step_index):
        state["weight"] += gradients["weight"]

    return Replica({"weight": np.zeros(1)}, apply_update, stage="training")


def train_steps(replica, final_step, break_step=None):
    for step in replica.iter_steps(final_step):
        replica.submit_gradients({"weight": np.ones(1)})
        if step.index == break_step and not step.is_warmup:
            break


def find_first_step_after_rollback(replica, cluster):
    """Run a loop until a rollback to step 0 makes it yield a step under another job id."""
    pool, job_id = ThreadPoolExecutor(1), None
    for step in replica.iter_steps(FINAL_STEP):
        if job_id is None and step.index > 6:
            job_id = replica.job_id
            pool.submit(send_command, cluster.addresses, cluster.token, RollBackJob(job_id, 0), 60)
            pool.shutdown(wait=False)
        if job_id not in (None, replica.job_id):
            return step.index
        replica.submit_gradients({"weight": np.ones(1)})
    raise AssertionError("the loop has ended without the rollback")


@pytest.mark.parametrize("first_loop", [(4, None), (FINAL_STEP, 4)], ids=["ended", "break"])
def test_later_loop_computes_no_step_of_an_earlier_loop(cluster, first_loop):
    expected = pytest.raises(RestartRequiredError, match=r"returned to step 1, .* up to 4;")
    with expected, create_replica() as replica:
        train_steps(replica, *first_loop)
        find_first_step_after_rollback(replica, cluster)


def test_loop_that_a_resumed_process_has_chosen_computes_no_earlier_step(cluster):
    """The program may have skipped loops, since the first one has ended on a later step."""
    with create_replica() as replica:
        train_steps(replica, 4)
    expected = pytest.raises(RestartRequiredError, match=r"returned to step 1, .* up to 4;")
    with expected, create_replica() as replica:
        train_steps(replica, 0)
        find_first_step_after_rollback(replica, cluster)


def test_loop_repeats_its_own_steps(cluster):
    with create_replica() as replica:
        train_steps(replica, 0)
        assert find_first_step_after_rollback(replica, cluster) == 1


@mark_known_issue("a Replica does not know the loops of the previous Replica")
def test_reopened_replica_computes_no_step_of_the_previous_replica(cluster):
    with create_replica() as replica:
        train_steps(replica, 4)
    step_index = None
    with suppress(RestartRequiredError), create_replica() as replica:
        step_index = find_first_step_after_rollback(replica, cluster)
    check_promise(step_index is None, step_index)
