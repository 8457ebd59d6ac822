"""Declared inputs are a durable part of the job's identity."""

import pytest
from jobs.trainer import Trainer

from epochfence import ConfigurationError, Replica
from epochfence.checkpoint.export import export_from_disks


class DeclaringTrainer(Trainer):
    batch_size = 26
    declaration_step = 0
    """Declare in this step of the loop, or before the `with` statement if it is 0."""

    def create_replica(self):
        replica = super().create_replica()
        if self.batch_size and not self.declaration_step:
            replica.declare_inputs(batch_size=self.batch_size)
        return replica

    def compute_gradients(self, step):
        if 0 < self.declaration_step <= step.index:
            self.replica.declare_inputs(batch_size=self.batch_size)
        return super().compute_gradients(step)


def finish_job(job, **attributes):
    job.set_trainer(*job.get_all_members(), **attributes)
    job.restart(*job.nodes)
    job.wait_for_success()


def get_contributed_steps(job, group):
    return {event.index for event in job.get_events("saved") if str(group) in event.batch_indexes}


@pytest.mark.parametrize("declaration_step", [0, 4])
def test_group_with_another_value_is_refused_before_it_contributes(create_job, declaration_step):
    job = create_job(
        DeclaringTrainer, final_step=8, compute_seconds=0, declaration_step=declaration_step
    )
    (differing,) = job.get_members(0)
    job.set_trainer(differing, batch_size=11)
    job.start_all()
    log = job.run_until_error(differing)
    assert "group 0 has batch_size=11, but the job has batch_size=26" in log
    job.wait_for_success(job.get_members(1, 2))
    assert get_contributed_steps(job, 0) <= set(range(declaration_step))


def test_ranks_with_different_values_are_refused(create_job):
    job = create_job(DeclaringTrainer, group_count=1, group_size=2)
    job.set_trainer(job.get_members(0)[1], batch_size=11)
    job.start_all()
    for node in job.get_members(0):
        node.is_exit_expected = True
    assert 0 not in job.wait_for_exit(*job.get_members(0))
    for node in job.get_members(0):
        assert (
            "rank 1 of group 0 has batch_size=11, but rank 0 has batch_size=26" in node.read_log()
        )


def test_job_without_inputs_adopts_them_and_keeps_them_without_the_service_disk(create_job):
    job = create_job(DeclaringTrainer, group_count=1)
    finish_job(job, batch_size=None, final_step=2)
    finish_job(job, final_step=4)
    (member,) = job.get_all_members()
    job.restart(job.services[0], wipe=True)
    job.set_trainer(member, batch_size=11, final_step=6)
    log = job.run_until_error(member)
    assert "batch_size=11, but the job has batch_size=26" in log
    assert "override_inputs='batch_size'" in log
    assert get_contributed_steps(job, 0) == {1, 2, 3, 4}


def test_override_inputs_replaces_the_value_of_a_stopped_job(create_job, tmp_path):
    job = create_job(DeclaringTrainer, group_count=2)
    finish_job(job, final_step=2)
    for node in job.get_all_members():
        node.environment["EPOCHFENCE_OVERRIDE_INPUTS"] = "batch_size"
    finish_job(job, batch_size=11, final_step=4)
    directories = [node.environment["EPOCHFENCE_DATA_DIR"] for node in job.get_all_members()]
    assert export_from_disks(directories, tmp_path / "export").inputs == {"batch_size": "11"}


def test_override_is_refused_while_groups_train_with_the_recorded_value(start_job):
    job = start_job(DeclaringTrainer)
    epoch = job.remove_group(2).epoch
    (member,) = job.get_members(2)
    member.environment["EPOCHFENCE_OVERRIDE_INPUTS"] = "batch_size"
    job.set_trainer(member, batch_size=11)
    assert "batch_size=11, but the job has batch_size=26" in job.run_until_error(member)
    assert job.wait_for_more_steps().epoch == epoch


def test_inputs_can_be_corrected_until_step_one_is_saved(create_job):
    job = create_job(DeclaringTrainer, group_count=1)
    job.set_flag("compute", *job.get_all_members())
    job.start_all()
    job.wait_for_event("blocked", index=1)
    job.kill(*job.nodes)
    job.clear_flag("compute", *job.get_all_members())
    finish_job(job, batch_size=11, final_step=2)
    assert get_contributed_steps(job, 0) == {1, 2}


@pytest.mark.parametrize(
    ("inputs", "expected"),
    [
        ({"seed": 2}, "this call has seed=2, but an earlier call has seed=1"),
        ({"files": ["a"]}, "input 'files' is a list"),
        ({"a,b": 1}, "input name 'a,b'"),
        ({"text": "x" * 70_000}, "more than 65536"),
    ],
)
def test_invalid_inputs_are_rejected(inputs, expected):
    replica = Replica({}, print, quorum="127.0.0.1:1", group=0)  # It is never opened.
    replica.declare_inputs(seed=1)
    with pytest.raises(ConfigurationError, match=expected):
        replica.declare_inputs(**inputs)
