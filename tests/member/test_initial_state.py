"""Step 0 is a state that the user chose, and a group whose state is replaced is told so."""

import time

import pytest
from jobs.trainer import Trainer

from epochfence.checkpoint.export import export_from_disks
from epochfence.healing.export import load_export


class MarkedTrainer(Trainer):
    final_step = 3
    marker = 0
    """A constant of the state, which shows whose state became step 0."""
    export_path = None
    setup_seconds = 0

    def create_state(self):
        state = super().create_state()
        state["marker"] = state["weights"][:1] * 0 + self.marker
        if self.export_path:
            load_export(self.export_path, self.rank, state)
            state["step_index"][...] = 0
        return state

    def describe_state(self):
        return {**super().describe_state(), "marker": self.state["marker"][0]}

    def train(self):
        time.sleep(self.setup_seconds)
        super().train()


def create_marked_job(create_job, markers, **keywords):
    job = create_job(MarkedTrainer, group_count=len(markers), **keywords)
    for group, marker in enumerate(markers):
        job.set_trainer(*job.get_members(group), marker=marker)
    return job


def run_to_final_marker(job):
    start_time = time.time()
    job.restart(*job.nodes)
    job.wait_for_success()
    (marker,) = {event.marker for event in job.get_events("finished", start_time)}
    return marker


def assert_start_is_refused(job, expected):
    job.start_all()
    for node in (members := job.get_all_members()):
        node.is_exit_expected = True
    assert 0 not in job.wait_for_exit(*members)
    assert all(expected in node.read_log() for node in members)
    assert job.require_status().epoch == 0


@pytest.fixture
def export_path(create_job, tmp_path):
    job = create_marked_job(create_job, [7], final_step=5)
    run_to_final_marker(job)
    directories = [node.environment["EPOCHFENCE_DATA_DIR"] for node in job.get_all_members()]
    export_from_disks(directories, tmp_path / "export")
    return str(tmp_path / "export")


@pytest.mark.parametrize("setup_seconds", [0, 6])
def test_job_does_not_start_if_only_some_states_are_equal(create_job, setup_seconds):
    job = create_marked_job(create_job, [7, 0, 0])
    job.set_trainer(*job.get_members(0), marker=7, setup_seconds=setup_seconds)
    assert_start_is_refused(job, "state 1 on group 0; state 2 on groups 1, 2")


def test_majority_that_restarts_first_does_not_start_the_job(create_job):
    job = create_marked_job(create_job, [7, 0, 0])
    assert_start_is_refused(job, "initial_state_group=")
    for node in job.get_all_members():
        node.environment["EPOCHFENCE_INITIAL_STATE_GROUP"] = "0"
    job.start(*job.get_members(1, 2))
    job.wait_for_log(job.get_members(1)[0], "step 0 waits for the initial state of group 0")
    job.start(*job.get_members(0))
    job.wait_for_success()
    assert {event.marker for event in job.get_events("finished")} == {7}


@pytest.mark.parametrize(
    ("markers", "source", "expected_group"), [([4, 5, 6], "", 0), ([0, 0, 7], "2", 2)]
)
def test_replaced_groups_log_the_source(create_job, markers, source, expected_group):
    environment = {"EPOCHFENCE_INITIAL_STATE_GROUP": source}
    job = create_marked_job(create_job, markers, environment=environment)
    assert run_to_final_marker(job) == markers[expected_group]
    expected = f"the initial state of group {expected_group} becomes step 0 and replaces that of"
    for node in job.get_all_members():
        assert (expected in node.read_log()) == (node.group != expected_group)


def test_initial_state_group_outside_the_job_is_refused(create_job):
    job = create_marked_job(create_job, [0, 0], environment={"EPOCHFENCE_INITIAL_STATE_GROUP": "2"})
    assert_start_is_refused(job, "initial_state_group=2 on groups 0, 1; expected one value in 0..1")


def test_export_of_one_group_becomes_step_zero_and_resumes_with_no_warning(create_job, export_path):
    job = create_marked_job(create_job, [0, 0, 0])
    (member,) = job.get_members(1)
    job.set_trainer(member, export_path=export_path)
    assert [run_to_final_marker(job), run_to_final_marker(job)] == [7, 7]
    assert "has no effect" not in member.read_log()


def test_resume_warns_of_each_input_that_it_replaces(create_job, export_path):
    job = create_marked_job(create_job, [1])
    run_to_final_marker(job)
    (member,) = job.get_all_members()
    suffix = f"which has no effect: job {job.require_status().job_id} continues from its step 3"
    job.set_trainer(member, export_path=export_path)
    assert run_to_final_marker(job) == 1
    (line,) = (line for line in member.read_log().splitlines() if suffix in line)
    assert "the export of step 5" in line
    assert "new data directories" in line

    job.set_trainer(member, marker=2)
    member.environment["EPOCHFENCE_BATCH_POSITION"] = "40"
    assert run_to_final_marker(job) == 1
    assert f"differs from the job's step 0 and batch_position=40, {suffix}" in member.read_log()
