"""Programs with several iterations and work after them, and consecutive runs of one job."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import Leave
from epochfence.testing.simulator.data_model import count_copies
from epochfence.testing.simulator.program import ProgramSettings

SEED_COUNT = 3
SCRIPTS = {
    "staggered-restart-of-a-staged-program": """
        job group_count=5 min_replicas=3 final_step=30
        program 5
        start A,0,1,2,3,4
        wait A saved_step=12
        kill 0,1,2,3,4
        start 0
        sleep 50
        expect A is_finished=False
        expect-sent A 0 Release 0
        start 1,2,3,4
        wait-finished 0 30
    """,
    "missing-update-is-reported-to-a-restarted-staged-program": """
        job group_count=6 min_replicas=4
        program 4
        start A,0,1,2,3,4,5
        wait A saved_step=5
        copy-disk 0
        wait A saved_step=6
        restore-disk 0
        lose-disk A
        power-off 1,2,3,4,5
        start A,0,1,3,5
        force-unproven A
        sleep 50
        expect A stall_kind=missing_data 'stall_reason~waiting for groups 2, 4, or for'
        abandon-history
        force A
        save-steps A 0,1,3,5
    """,
    "next-run-starts-during-the-work-of-the-last": """
        job group_count=3 min_replicas=2 final_step=5
        program 5 0:40
        start A,0,1,2
        wait-finished 1,2 5
        expect A is_finished=True group_details.0.state=ready transfers=
        start-run 1,2 10
        wait-finished 1,2 10
        wait-finished 0 5
    """,
    "next-run-arrives-before-the-last-has-ended": """
        job group_count=3 min_replicas=2 final_step=5
        program 100 0:45 1:45
        start A,0,1,2
        wait-finished 2 5
        start-run 2 10
        wait-finished 0,1 5
        expect A counters.removals=0
        start-run 0,1 10
        wait-finished 2 10
    """,
    "first-group-of-a-continued-staged-program-waits": """
        job group_count=3 min_replicas=2 final_step=5
        program 5
        start A,0,1,2
        wait-finished 0,1,2 5
        kill A
        start A
        start-run 0 10
        sleep 50
        start-run 1,2 10
        wait-finished 0 10
    """,
    "repeated-stage-does-not-end-the-run-of-a-paused-group": """
        job group_count=5 min_replicas=2 final_step=60
        start A,0,1,2,3,4
        wait A saved_step=8
        pause 4
        save-steps A 0,1,2,3
        kill 0,1,2,3
        start-run 0,1,2,3 5
        sleep 10
        start-run 0,1,2,3 60
        wait A saved_step=40
        resume 4
        wait-finished 4 60
    """,
    "repeated-command-saves-a-claimed-step": """
        job group_count=2 min_replicas=2 final_step=5
        start A,0,1
        wait-finished 0,1 5
        start-run 0,1 30
        wait A saved_step=10
        hold 0,1 A Acknowledge
        wait-held 0,1
        kill A,0,1
        release 0,1
        start A
        start-run 0,1 5
        wait-finished 0,1 11
        expect A ended_run_count=2 checkpoint_step=11
    """,
    "repeated-stage-that-saves-a-claimed-step-ends-no-run": """
        job group_count=2 min_replicas=2 final_step=5
        start A,0,1
        wait-finished 0,1 5
        start-run 0,1 30
        wait A saved_step=10
        hold 0,1 A Acknowledge
        wait-held 0,1
        kill A,0
        release 0,1
        start A
        start-run 0 5
        wait-sent 0 A Leave
        sleep 2
        expect A ended_run_count=1 saved_step=11
        start-run 0 30
        wait-finished 0,1 30
    """,
    "repeated-stage-does-not-save-a-claimed-step": """
        job group_count=2 min_replicas=2 final_step=5
        name-stages 0,1 a
        start A,0,1
        wait-finished 0,1 5
        name-stages 0,1 a,b
        start-run 0,1 30
        wait A saved_step=10
        hold 0,1 A Acknowledge
        wait-held 0,1
        kill A,0
        release 0,1
        reset-counts
        start A
        name-stages 0 a
        start-run 0 5
        change-update 0
        wait-sent 0 A Leave
        sleep 2
        expect-sent 0 A Acknowledge 0
        expect A ended_run_count=1
        name-stages 0 a,b
        start-run 0 30
        wait-finished 0,1 30
    """,
    "repeated-stage-is-known-without-a-recorded-run-end": """
        job group_count=2 min_replicas=2 final_step=5
        program 100 0:2 1:2
        start A,0,1
        wait A saved_step=5
        sleep 0.5
        kill A
        wait-finished 0,1 5
        start A
        start-run 0,1 30
        wait A saved_step=10
        hold 0,1 A Acknowledge
        wait-held 0,1
        kill A,0
        release 0,1
        start A
        start-run 0 5
        wait-sent 0 A Leave
        sleep 2
        expect A ended_run_count=0
        start-run 0 30
        wait-finished 0,1 30
    """,
    "stage-gets-a-checkpoint-again-after-a-rollback": """
        job group_count=3 min_replicas=2 final_step=20 checkpoint_interval=1000
        start A,0,1,2
        wait-finished 0,1,2 20
        start-run 0,1,2 100
        wait A saved_step=22
        roll-back A 0
        wait-result 'is complete'
        wait A saved_step=30
        expect A checkpoint_step>19
    """,
    "repeated-stage-starts-no-run": """
        job group_count=3 min_replicas=2 final_step=5
        start A,0,1,2
        wait-finished 0,1,2 5
        start-run 0,1,2 5
        wait-finished 0,1,2 5
        expect A is_finished=True run_number=0
    """,
    "drains-do-not-end-a-run-after-a-lost-message": """
        job group_count=3 min_replicas=2
        start A,0,1,2
        save-steps A 0,1,2
        kill A
        close-after-drain 1,2
        start A
        sleep 5
        expect A is_finished=False stall_kind=below_minimum
    """,
    "resize-waits-between-iterations": """
        job group_count=3 min_replicas=2
        program 5 0:3 1:3 2:3
        start A,0,1,2
        wait A saved_step=5
        sleep 0.5
        resize A 2 2
        wait-result 'is complete'
    """,
    "rollback-waits-between-iterations": """
        job group_count=3 min_replicas=2
        program 5 0:15 1:15 2:15
        start A,0,1,2
        wait A saved_step=5
        sleep 0.5
        roll-back A 0
        wait-result 'is complete'
    """,
    "stop-below-the-end-of-an-earlier-iteration": """
        job group_count=3 min_replicas=2
        program 20
        start A,0,1,2
        wait A saved_step=22
        roll-back A 0
        wait-result 'is complete'
        request-stop 0
        wait-sent 0,1,2 A Leave
    """,
    "learner-of-an-ended-run-is-released-by-a-rollback": """
        job group_count=3 min_replicas=2 final_step=10 has_launchers=true
        start A,0,1,2
        wait A saved_step=3
        kill 2
        drop A 2 OpenTransfer
        start 2
        wait A is_finished=True
        kill 0,1
        start-run 0,1 100
        wait A saved_step=12
        kill 1
        roll-back A 0
        wait-sent A 2 Release.has_missed_run_end
        release A
        wait-finished 2 None
        start-run 2 100
        wait-result 'is complete'
        save-steps A 0,2
    """,
    "learner-that-missed-the-stop-is-released-by-a-rollback": """
        job group_count=3 min_replicas=2 final_step=10 has_launchers=true
        start A,0,1,2
        wait A saved_step=3
        kill 2
        drop A 2 OpenTransfer
        start 2
        wait-sent A 2 OpenTransfer
        drop A 2 Stop
        wait A is_finished=True
        kill 0,1
        start-run 0,1 100
        wait A saved_step=12
        kill 1
        drop A 2 Welcome
        roll-back A 0
        wait-sent A 2 Welcome
        release A
        wait-sent A 2 Release.has_missed_run_end
        wait-finished 2 None
    """,
    "last-checkpoint-follows-a-running-one": """
        job group_count=3 min_replicas=2 final_step=9 checkpoint_interval=8
        program 100 2:20
        start A,0,1,2
        wait A saved_step=5
        slow-checkpoints 3
        wait-finished 0,1,2 9
        expect A checkpoint_step=9
        expect-copies 9 3
    """,
    "last-checkpoint-with-two-copies-keeps-the-older-one": """
        job group_count=3 min_replicas=2 final_step=5
        program 100 0:2 1:2 2:20
        start A,0,1,2
        wait A saved_step=5
        sleep 0.5
        kill 2
        wait-finished 0,1 5
        expect-copies 5 2
        delete-checkpoint 0,1 5
        kill A
        start A
        start-run 0,1,2 30
        wait-finished 0 30
    """,
    "last-checkpoint-without-a-service": """
        job group_count=3 min_replicas=2 final_step=5
        program 100 0:2 1:2 2:2
        start A,0,1,2
        wait A saved_step=5
        sleep 0.5
        kill A
        wait-finished 0,1,2 5
        expect-copies 5 3
    """,
    "slow-last-checkpoint": """
        job group_count=3 min_replicas=2 final_step=5
        start A,0,1,2
        wait A saved_step=3
        slow-checkpoints 100
        sleep 90
        wait-finished 0,1,2 5
        expect-copies 5 3
    """,
    "head-has-a-checkpoint-while-a-rollback-loads": """
        job group_count=3 min_replicas=2
        start A,0,1,2
        wait A saved_step=5
        hold A 0,1,2 OpenTransfer
        roll-back A 0
        wait-held A
        expect-copies head 3
    """,
    "removed-groups-are-released-after-a-resume": """
        job group_count=4 min_replicas=3
        start A,0,1,2,3
        save-steps A 0,1,2,3
        drop A 0,1 CopyCheckpoint
        resize A 2 2
        save-steps A 0,1
        cancel-commands
        kill A,0,1,2,3
        release A
        start A,0,1,2,3
        wait-released 2,3
    """,
}


class ProgramRunner(ScenarioRunner):
    def __init__(self, seed, monkeypatch):
        super().__init__(seed)
        self._iteration_length, self._evaluation_seconds = None, {}
        self._stages = {}
        monkeypatch.setattr("epochfence.testing.simulator.member.select_program", self._get_program)

    def _get_program(self, seed, group):
        seconds = float(self._evaluation_seconds.get(str(group), 0))
        return ProgramSettings(self._iteration_length, seconds, self._stages.get(group, ()))

    def _run_program(self, iteration_length, *evaluations):
        """`program 5 0:40`: calls of 5 steps, after each of which group 0 works for 40 s."""
        self._iteration_length = int(iteration_length)
        self._evaluation_seconds = dict(text.split(":") for text in evaluations)

    def _run_start_run(self, groups, final_step):
        self.job.final_step = int(final_step)
        for group in groups.split(","):
            self.job.members[int(group)][0].has_exited_cleanly = False
        self._run_start(groups)

    def _run_name_stages(self, groups, stages):
        """`name-stages 0,1 a,b`: the groups' next processes are in stage b, which follows a."""
        for group in groups.split(","):
            self._stages[int(group)] = tuple(filter(None, stages.split(",")))

    def _run_change_update(self, groups):
        """The current processes get another result for each step that they apply in an epoch."""
        for member in self._get_processes(groups):
            member.on_apply = lambda member: member.flip_state_bit()

    def _run_close(self, groups):
        for member in self._get_processes(groups):
            member.send_reply(Leave(can_step=False))

    def _run_wait_exited(self, groups):
        members = [self.job.members[int(group)][0] for group in groups.split(",")]
        self._wait_until(lambda: [m.name for m in members if not m.has_exited_cleanly])

    def _run_close_after_drain(self, groups):
        for member in self._get_processes(groups):
            member.send_reply(Leave(can_step=True))
            member.send_reply(Leave(can_step=False))

    def _run_slow_checkpoints(self, seconds):
        for member in self.job.iter_members():

            def delay_write(effect, member=member, write=member._store_checkpoint):
                member.schedule_action(float(seconds), lambda: write(effect))

            member._store_checkpoint = delay_write
        # The delayed write stands for one whose pin was taken at the request.
        self.job.invariants.check_snapshot = lambda *arguments: None

    def _run_wait_finished(self, groups, step):
        members = [self.job.members[int(group)][0] for group in groups.split(",")]
        self._wait_until(lambda: [member.name for member in members if member.is_alive])
        assert {str(member.finished_step) for member in members} == {step}

    def _run_expect_copies(self, step, expected_count):
        invariants = self.job.invariants
        value = invariants.saved[invariants.saved_step if step == "head" else int(step)]
        disks = (disks[0] for disks in self.job.disks)
        assert count_copies(disks, value.checksums[0]) == int(expected_count)


@pytest.mark.parametrize("name", SCRIPTS)
def test_run_scenario(name, monkeypatch):
    for seed in range(SEED_COUNT):
        ProgramRunner(seed, monkeypatch).run_script(SCRIPTS[name], name)


def test_last_step_after_a_refused_drain_has_three_copies(monkeypatch):
    ProgramRunner(0, monkeypatch).run_script("""
        job group_count=3 min_replicas=2
        start A,0,1,2
        save-steps A 0,1,2
        drain 2
        save-steps A 0,1,2 10
        close-after-drain 0,1,2
        sleep 5
        expect-copies head 3
    """)


@parametrize_trigger("is_staggered", False, True, "the steps after the first drain have two copies")
def test_last_step_of_signalled_drains_has_three_copies(monkeypatch, is_staggered):
    first_drain = "close-after-drain 2\nsave-steps A 0,1" if is_staggered else ""
    (runner := ProgramRunner(0, monkeypatch)).run_script(f"""
        job group_count=3 min_replicas=2
        start A,0,1,2
        save-steps A 0,1,2
        {first_drain}
        close-after-drain {"0,1" if is_staggered else "0,1,2"}
        sleep 5
    """)
    job = runner.job
    assert not any(job.iter_members())
    (checksum,) = job.invariants.saved[job.invariants.saved_step].checksums
    check_promise(count_copies((disks[0] for disks in job.disks), checksum) == 3)


def test_learner_that_alone_evaluates_for_longer_than_an_iteration_is_admitted(monkeypatch):
    ProgramRunner(0, monkeypatch).run_script("""
        job group_count=3 min_replicas=2
        program 3 0:0.7
        start A,0,1,2
        save-steps A 0,1,2
        kill 0
        save-steps A 1,2 10
        start 0
        save-steps A 0,1,2
    """)


def test_adjacent_hung_batches_at_the_end_of_an_iteration_cost_one_timeout(monkeypatch):
    ProgramRunner(0, monkeypatch).run_script("""
        job group_count=1 min_replicas=1 progress_timeout=3
        program 10
        bad-batches 9,10 hung
        start A,0
        restart-hung-groups 62
        expect A saved_step>9
    """)


def test_hung_batch_beside_an_exit_at_the_end_of_an_iteration_costs_one_timeout(monkeypatch):
    ProgramRunner(0, monkeypatch).run_script("""
        job group_count=2 min_replicas=1 progress_timeout=3 has_launchers=true
        program 10
        bad-batches 18 exited
        bad-batches 19 hung
        start A,0,1
        restart-hung-groups 62
        expect A saved_step>9
    """)
