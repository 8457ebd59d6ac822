"""Known issues in which a process misses a step, a callback or a record."""

from collections import defaultdict

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from scenarios.runner import ScenarioRunner
from scenarios.test_runs import ProgramRunner

from epochfence.protocol.rank_messages import Compute
from epochfence.protocol.records import TransferFence, TransferRecord
from epochfence.rank.effects import SaveState
from epochfence.testing.simulator.member import MemberProcess


@pytest.fixture
def received_steps(monkeypatch):
    """The steps of each Compute and SaveState (`on_saved`), by that type, group and rank."""
    steps, execute_effect = defaultdict(list), MemberProcess._execute_effect

    def record_effect(member, effect):
        if isinstance(effect, Compute | SaveState):
            steps[type(effect), member.group, member.rank].append(effect.step)
        execute_effect(member, effect)

    monkeypatch.setattr(MemberProcess, "_execute_effect", record_effect)
    return steps


def start_scenario(options="", script=""):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"job group_count=3 min_replicas=2 {options}")
    runner.run_script(f"start A,0,1,2\nsave-steps A 0,1,2\n{script}")
    return runner


def get_status(runner):
    return runner.job.services[0].machine.get_status()


@pytest.mark.parametrize("fault", ["", "disconnect 2 2", "expire-links 2"])
def test_ranks_get_the_same_steps_after_a_lost_command(received_steps, fault):
    script = f"hold 2 2 Compute\nwait-held 2\n{fault}\nrelease 2\nsleep 5\nsave-steps A 0,1,2"
    runner = start_scenario("group_size=2", script)
    runner.run_script("pause A\nsleep 0.5")
    leader_steps, follower_steps = (received_steps[Compute, 2, rank] for rank in range(2))
    check_promise(leader_steps == follower_steps, (leader_steps, follower_steps))


def test_reset_connection_between_ranks_removes_no_group():
    status = get_status(start_scenario("group_size=2", "disconnect 2 2\nsleep 5"))
    check_promise(status.counters["removals"] == 0, status.recent_epochs)


@pytest.mark.parametrize(
    "fault",
    ["", "power-off A\nstart A", "change-epoch A\nsave-steps A 0,1\nlose-disk A\nstart A"],
    ids=["no restart", "restart", "lost log"],
)
def test_partitioned_member_gets_on_saved_for_its_last_step(received_steps, fault):
    runner = start_scenario(script="hold A 2 Directive\nwait-held A")
    step = get_status(runner).saved_step
    assert step not in received_steps[SaveState, 2, 0]
    runner.run_script(f"""
        reach 2 none
        disconnect A 2
        release A
        save-steps A 0,1
        {fault}
        save-steps A 0,1
        reach 2 A
        save-steps A 0,1,2
    """)
    check_promise(step in received_steps[SaveState, 2, 0], (step, received_steps[SaveState, 2, 0]))


def test_rank_that_outlives_its_leader_gets_on_saved(received_steps):
    runner = start_scenario("group_size=2", "hold A 2 Directive\nwait-held A")
    step = get_status(runner).saved_step
    runner.job.members[2][0].kill()
    runner.run_script("release A\nsave-steps A 0,1")
    runner.job.start_member(2, 0)
    runner.run_script("save-steps A 0,1,2")
    check_promise(step in received_steps[SaveState, 2, 1], (step, received_steps[SaveState, 2, 1]))


@pytest.mark.parametrize("fault", ["power-off", "lose-disk"])
def test_transfer_of_a_learner_that_fails_with_the_service_has_a_logged_end(fault):
    runner = start_scenario(script="lose-disk 2\nsave-steps A 0,1\nstart 2")
    runner.run_script("wait A transfers.group=2")
    (transfer,) = get_status(runner).transfers
    runner.run_script(f"power-off 2\n{fault} A\nstart A,2\nsave-steps A 0,1,2")
    states = [
        record.state
        for record in runner.job.service_disks[0]
        if isinstance(record, TransferRecord) and record.transfer_id == transfer.transfer_id
    ]
    if fault == "power-off":
        assert states == ["open", "aborted"]
    else:
        log, state = runner.job.service_disks[0], runner.job.services[0].machine.state
        assert log.index(TransferFence(state.term)) < log.index(state.epoch)


@mark_known_issue("no group has received the start of epoch 2")
def test_status_shows_no_older_epoch_after_the_loss_of_the_service_log():
    runner = start_scenario(script="change-epoch A\nhide-epoch-start A 0,1,2\nexpect A epoch=2")
    runner.run_script("lose-disk A\nrelease A\nstart A\nwait A epoch>0")
    check_promise(get_status(runner).epoch >= 2, get_status(runner).epoch)


@mark_known_issue("no step is left in which the batch could fail again")
def test_batch_that_fails_in_the_last_step_is_quarantined():
    runner = start_scenario("final_step=12", "bad-batches 33 non_finite\nwait A saved_step=12")
    assert 33 not in runner.job.invariants.branch.used_batches
    check_promise(get_status(runner).quarantined_batches)


@mark_known_issue("the holders of the last step have left")
def test_group_that_restarts_after_the_last_step_finishes_its_loop():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 final_step=12
        start A,0,1,2
        save-steps A 0,1,2
        kill 2
        wait A is_finished=True
        sleep 5
        expect A group_details.2.state=absent
        start 2
        sleep 60
    """)
    member = runner.job.members[2][0]
    assert member.has_exited_cleanly
    check_promise(member.finished_step == 12, member.finished_step)


@mark_known_issue("the other groups have been released when it returns")
def test_group_that_is_paused_beyond_the_last_step_finishes_its_loop():
    script = "pause 2\nwait A is_finished=True\nsleep 70\nresume 2\nsleep 60"
    members = start_scenario("final_step=12", script).job.members
    assert members[0][0].finished_step == 12 and members[2][0].has_exited_cleanly
    check_promise(members[2][0].finished_step == 12, members[2][0].finished_step)


@mark_known_issue("its first target equals the final step of a run that it has missed")
def test_first_group_of_the_next_run_waits_on_an_empty_disk(monkeypatch):
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script("""
        job group_count=3 min_replicas=2 final_step=5
        program 5
        start A,0,1,2
        save-steps A 0,1,2
        lose-disk 2
        wait-finished 0,1 5
        start-run 2 10
        sleep 50
    """)
    check_promise(not runner.job.members[2][0].has_exited_cleanly)
