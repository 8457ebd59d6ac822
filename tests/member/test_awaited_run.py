"""A later Replica tells its launcher that it awaits a run only until it trains."""

import numpy as np
import pytest
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence import Replica


@pytest.mark.usefixtures("cluster")
def test_replica_that_has_trained_awaits_no_run():
    state, run_numbers = {"weights": np.zeros(4)}, []
    for final_steps in ([2], [2, 3, 4]):
        with Replica(state, lambda *_: None, stage="training") as replica:
            for final_step in final_steps:
                steps = replica.iter_steps(final_step)
                run_numbers.append(replica._program.read_state().awaited_run_number)
                for _ in steps:
                    replica.submit_gradients({"weights": np.ones(4)})
    assert run_numbers == [0, 1, 1, 0]
