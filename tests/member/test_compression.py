"""Jobs with `gradient_compression`."""

import json
from pathlib import Path

import numpy as np
import pytest
from jobs.namespaces import run_in_private_network
from jobs.trainer import Trainer

from epochfence import ConfigurationError, Replica

LENGTH = 50_001
VARIABLE = "EPOCHFENCE_GRADIENT_COMPRESSION"
MAX_ERRORS = {"int8": 0.02, "int4": 0.17, "int2": 0.6}


def create_large_gradient(batch_index):
    return np.random.default_rng(batch_index).standard_normal(LENGTH, np.float32)


class LargeGradientTrainer(Trainer):
    """The job's checks of `weights` show that the small gradient stays exact."""

    def create_state(self):
        return super().create_state() | {name: np.zeros(LENGTH, "f4") for name in ("last", "sum")}

    def compute_gradients(self, step):
        self.replica.submit_partial_gradients({"large": create_large_gradient(step.batch_index)})
        return super().compute_gradients(step)

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        state["last"][:] = gradients["large"]
        state["sum"] += gradients["large"]

    def handle_saved(self, saved):
        super().handle_saved(saved)
        if batches := saved.batch_indexes.values():
            expected = np.mean(list(map(create_large_gradient, batches)), 0)
            error = np.linalg.norm(self.state["last"] - expected) / np.linalg.norm(expected)
            self.record_event("mean", index=saved.index, error=float(error))


@pytest.mark.parametrize("compression", MAX_ERRORS)
def test_members_stay_identical_through_a_heal(start_job, compression):
    job = start_job(LargeGradientTrainer, environment={VARIABLE: compression})
    job.wait_for_more_steps()
    job.remove_group(2)
    job.restart(*job.get_members(2), wipe=True)
    job.wait_for_groups(job.all_groups)
    job.wait_for_more_steps()
    errors, limit = [event.error for event in job.get_events("mean")], MAX_ERRORS[compression]
    assert limit / 3 < min(errors) <= max(errors) < limit


@pytest.mark.parametrize(("first", "second"), [("int4", ""), ("", "int8"), ("int2", "int8")])
def test_log_of_a_killed_run_replays_under_another_setting(start_job, first, second):
    job = start_job(LargeGradientTrainer, environment={VARIABLE: first})
    saved_step = job.wait_for_step(5).saved_step
    job.kill(*job.get_all_members())
    for node in job.get_all_members():
        node.environment[VARIABLE] = second
    job.start(*job.get_all_members())
    job.wait_for_step(saved_step + 20)
    limit = MAX_ERRORS.get(second, 1e-6)
    assert limit / 3 * bool(second) <= job.get_events("mean")[-1].error < limit


def test_other_gradient_compression_is_refused_with_both_values(start_job):
    job = start_job(LargeGradientTrainer, environment={VARIABLE: "int4"})
    epoch = job.remove_group(2).epoch
    (node,) = job.get_members(2)
    node.environment[VARIABLE] = "int8"
    log = job.run_until_error(node)
    assert "gradient_compression=int8" in log and "gradient_compression=int4" in log
    assert job.wait_for_more_steps().epoch == epoch


@pytest.mark.parametrize("compression", ["", "int4"])
def test_status_suggests_compression_only_on_a_limited_link(tmp_path, compression):
    script = Path(__file__).with_name("limited_link_job.py")
    fast, limited = json.loads(run_in_private_network(script, tmp_path, compression))
    assert fast == []
    assert ['gradient_compression="int4"' in text for text in limited] == [True] * (not compression)


def test_unknown_setting_is_refused():
    with pytest.raises(ConfigurationError, match=r"'int3'.*int8, int4, int2"):
        Replica({}, print, quorum="localhost:1", group=0, gradient_compression="int3")
