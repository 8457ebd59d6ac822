"""A replay runs a step hook without the loop, so the loop's variables have other values."""

from contextlib import suppress

import torch
from jobs.known_issues import BrokenPromiseError, parametrize_trigger
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence.errors import ReplayMismatchError
from epochfence.torch import Replica


class InjectedCrashError(Exception):
    """Ends a Replica without its last checkpoint."""


def sum_step_indexes(*, is_index_saved, crash_index=None):
    def add_index(*_):
        model.total.add_(progress["index"])

    model, progress = torch.nn.Linear(1, 1), {"index": 0}
    model.register_buffer("total", torch.zeros(()))
    optimizer = torch.optim.SGD(model.parameters())
    optimizer.register_step_post_hook(add_index)
    state = {"progress": progress} if is_index_saved else {}
    with Replica(model, optimizer, state=state) as replica:
        for step in replica.iter_steps(4):
            if step.index == crash_index:
                assert replica.wait_for_saved_step() == crash_index - 1
                raise InjectedCrashError
            progress["index"] = step.index
            model(torch.ones(1)).backward()
            replica.submit_gradients()
    return model.total.item()


@parametrize_trigger("is_index_saved", True, False, "a replay does not set the loop's variables")
def test_job_resumes_with_a_hook_that_reads_the_step_index(cluster, is_index_saved):  # noqa: F811
    with suppress(InjectedCrashError):
        sum_step_indexes(is_index_saved=is_index_saved, crash_index=4)
    try:
        assert sum_step_indexes(is_index_saved=is_index_saved) == 10
    except ReplayMismatchError as error:
        raise BrokenPromiseError(error) from error
