"""The service's choice of the boundary at which a prefetching learner is admitted."""

import pytest
from member.test_service_machine import FINAL_STEP, ScriptedJob

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import HealProgress
from epochfence.quorum import boundary

STEP_SECONDS = 10.0


@pytest.mark.parametrize(
    ("avoidable_seconds", "compute_seconds", "lag_steps", "is_held"),
    [
        pytest.param(9.0, 0.0, 1, False, id="expensive_hold"),
        pytest.param(2.0, 0.0, 1, True, id="cheap_hold"),
        pytest.param(9.0, 8.0, 1, True, id="hidden_by_the_computation"),
        pytest.param(11.0, 0.0, 1, True, id="fetch_longer_than_a_step"),
        pytest.param(9.0, 0.0, 2, True, id="no_prefetch_at_a_larger_lag"),
        pytest.param(0.0, 0.0, 1, True, id="after_the_first_prefetch"),
    ],
)
def test_boundary_is_held_unless_the_next_one_is_cheaper(
    monkeypatch, avoidable_seconds, compute_seconds, lag_steps, is_held
):
    monkeypatch.setattr(boundary, "DEFERRAL_COST_STEPS", 2.0)  # Three members can exceed this.
    job = ScriptedJob()
    state, learner = job.state, job.state.groups[3]
    job.run_until(lambda: state.is_recovered, lambda: None)
    job.kill_group(3)
    job.run_until(lambda: state.epoch.groups == (0, 1, 2), lambda: None)
    job.report_group(3, is_member=False)
    job.send_message(3, messages.Position(state.saved_step - lag_steps, ("old",), True, 0.1))
    progress = HealProgress(avoidable_hold_seconds=avoidable_seconds)
    job.send_message(3, messages.Heartbeat(FINAL_STEP, heal_progress=progress))
    job.run_until(lambda: learner.heal.transfer is not None, lambda: None)
    state.commit_times.extend([job.now - STEP_SECONDS, job.now])
    state.groups[0].compute_seconds = compute_seconds
    assert (boundary.plan_hold(state) is not None) == is_held
