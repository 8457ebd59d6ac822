"""An export's lease that outlasts a rollback."""

from scenarios.test_known_omissions import start_scenario

from epochfence.protocol.service_messages import SnapshotGrant


def test_lease_of_an_abandoned_step_is_not_retained():
    runner = start_scenario(script="sleep 30")
    state = runner.job.services[0].machine.state
    grant = SnapshotGrant("job", state.epoch_number, state.commit.value.snapshot, 0, sources={})
    runner.run_script("roll-back A 0\nsleep 5")
    state.readers.grant_lease(-1, grant)
    runner.run_script("sleep 5")
    assert 0 < max(state.checkpoints.retention.checkpoint_steps) <= state.saved_step
    assert state.saved_step < grant.snapshot.step
