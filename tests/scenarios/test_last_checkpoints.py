"""A run ends on a checkpoint, and the next one saves no step that depends on an older one."""

import pytest
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from msgspec.structs import replace
from scenarios.test_runs import SEED_COUNT, ProgramRunner

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import TransferRecord
from scenarios import scripted_job

STOP_WITH_SLOW_WRITES = """
    job group_count=3 min_replicas=2
    start A,0,1,2
    wait A saved_step=5
    slow-checkpoints 4
    request-stop 0
    wait-sent 0,1,2 A Leave
    sleep 1
    expect A checkpoint_step=0 saved_step=6
"""
EXPECT_LAST_CHECKPOINT = """
    wait-finished 0,1,2 6
    expect A checkpoint_step=6
    expect-copies 6 3
"""
RESUME_WITH_SLOW_WRITES = """
    start-run 0,1,2 30
    slow-checkpoints 4
    wait A 'stall_reason~step 6 waits for the checkpoint writes of groups 0, 1, 2'
    expect A saved_step=5 checkpoint_step=0
    wait A saved_step=6
    expect A checkpoint_step=5
    wait-finished 0,1,2 30
"""
RESTART_DURING_LAST_CHECKPOINT = """
    start A,0,1,2
    wait A saved_step=4
    slow-checkpoints 100
    wait A ended_run_count=1
    kill 0,1,2
    start-run 0,1,2 30
"""
SCRIPTS = {
    "service-restarts-during-the-last-checkpoint": f"""
        {STOP_WITH_SLOW_WRITES}
        kill A
        start A
        {EXPECT_LAST_CHECKPOINT}
    """,
    "service-restarts-while-a-write-withholds-the-positions": """
        job group_count=3 min_replicas=2 group_size=2
        start A,0,1,2
        wait A saved_step=5
        slow-checkpoints 4
        drop 0,1,2 0,1,2 RankPosition
        request-stop 0
        wait-sent 0,1,2 A Leave
        kill A
        start A
        wait-finished 0,1,2 6
        expect A checkpoint_step=6
    """,
    "sessions-end-during-the-last-checkpoint": """
        job group_count=3 min_replicas=2 final_step=6
        start A,0,1,2
        wait A saved_step=5
        slow-checkpoints 4
        wait-sent 0,1,2 A Leave
        sleep 1
        disconnect 0 A
        disconnect 1 A
        disconnect 2 A
        wait-finished 0,1,2 6
        expect A checkpoint_step=6
    """,
    "next-run-follows-a-checkpoint-with-two-copies": f"""
        job group_count=3 min_replicas=2 final_step=5
        start A,0,1,2
        wait A saved_step=5
        kill 2
        wait-finished 0,1 5
        kill A
        start A
        {RESUME_WITH_SLOW_WRITES}
    """,
    "drained-job-resumes-from-a-checkpoint-with-two-copies": f"""
        job group_count=3 min_replicas=3
        start A,0,1,2
        wait A saved_step=5
        kill 2
        close-after-drain 0,1
        wait-sent A 0,1 Release
        sleep 1
        {RESUME_WITH_SLOW_WRITES}
    """,
    "next-run-starts-during-the-last-checkpoint": f"""
        job group_count=3 min_replicas=2 final_step=5
        {RESTART_DURING_LAST_CHECKPOINT}
        slow-checkpoints 4
        wait A saved_step=6
        expect A checkpoint_step=5
    """,
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_checkpoint_scenario(name, monkeypatch):
    for seed in range(SEED_COUNT):
        ProgramRunner(seed, monkeypatch).run_script(SCRIPTS[name], name)


def test_base_checkpoint_is_retried_while_a_truncation_is_pending():
    """The truncation at step 9 needs commits, which need the checkpoint of step 10."""
    epoch, checkpoint = scripted_job.create_epoch(2, 2), scripted_job.create_value(9).snapshot
    commit = replace(scripted_job.COMMIT, checkpoint=checkpoint, has_head_checkpoint=True)
    job = scripted_job.ScriptedJob(2, 2, [epoch, commit])
    for group in epoch.groups:
        job.connect_group(group, scripted_job.create_report(epoch, commit, attempt=0))
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint))
    job.clear_messages()
    for group in epoch.groups:
        job.send_message(group, messages.StorageFailed("no space", is_disk_full=True))
    job.wait_for_epoch()
    job.acknowledge_step()
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint))
    assert job.commit.value.step == 10
    for group in epoch.groups:
        write = job.get_messages(messages.WriteCheckpoint, group)[-1]
        job.send_message(group, messages.CheckpointWritten(write.checkpoint_id))
    job.wait_until(lambda: job.commit.value.step == 11)
    assert job.commit.checkpoint.step == 10


def test_first_step_of_a_stage_is_recovered_from_its_base_checkpoint(monkeypatch):
    """Only the commit of step 6 names the checkpoint of step 5, and no disk has that commit."""
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script(f"""
        job group_count=3 min_replicas=2 final_step=5
        {RESTART_DURING_LAST_CHECKPOINT}
        slow-checkpoints 4
        wait A saved_step=6
        lose-disk A
        power-off 0,1,2
        start A,0,1,2
        wait-finished 0,1,2 30
    """)
    transfers = [r for r in runner.job.service_disks[0] if isinstance(r, TransferRecord)]
    assert {transfer.snapshot.step for transfer in transfers} == {5}


def stall_in_step_6(monkeypatch, group_count):
    """All groups sync step 6, but the last one dies before the service has its acknowledgement."""
    groups, last_group = ",".join(map(str, range(group_count))), group_count - 1
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script(f"""
        job group_count={group_count} min_replicas={group_count}
        start A,{groups}
        wait A saved_step=5
        drop {last_group} A Acknowledge
        wait-sent {groups} A Acknowledge
        kill {last_group}
        release {last_group}
        wait A stall_kind=below_minimum saved_step=5
    """)
    return runner


@pytest.mark.parametrize(
    ("group_count", "command"),
    [(2, "request-stop 0"), (3, "request-stop 0"), (3, "close-after-drain 0,1")],
)
def test_unsaved_step_is_not_claimed_after_a_release(monkeypatch, group_count, command):
    runner, groups = stall_in_step_6(monkeypatch, group_count), "0,1,2"[: 2 * group_count - 1]
    runner.run_script(f"""
        {command}
        wait-sent A {groups[:-2]} Release
        sleep 5
        kill A
        start A
        start-run {groups} 30
        wait-finished {groups} 30
        expect A epoch_record.number=2 epoch_record.adopted=None
    """)


def test_release_keeps_the_claim_of_an_earlier_term(monkeypatch):
    """The lost log has saved step 6, which the groups record only as an acknowledgement."""
    ProgramRunner(0, monkeypatch).run_script("""
        job group_count=3 min_replicas=3
        start A,0,1,2
        wait A saved_step=5
        hold A 0,1,2 Directive
        wait A saved_step=6
        lose-disk A
        kill 2
        release A
        start A
        wait A stall_kind=below_minimum
        close-after-drain 0,1
        wait-sent A 0,1 Release
        sleep 5
        kill A
        start A
        start-run 0,1,2 5
        wait-finished 0,1,2 6
    """)


def delay_new_checkpoint_files(runner, group, seconds):
    """As in `DiskStore`, a write is free once the same process has synced that checkpoint."""
    member, synced = runner.job.members[group][0], set()
    store_checkpoint = member._store_checkpoint

    def finish_write(effect):
        synced.add(effect.snapshot)
        store_checkpoint(effect)

    def start_write(effect):
        delay = 0 if effect.snapshot in synced else seconds
        member.schedule_action(delay, lambda: finish_write(effect))

    member._store_checkpoint = start_write
    runner.job.invariants.check_snapshot = lambda *arguments: None


def measure_stage_delay(monkeypatch, group_count, min_replicas, write_seconds):
    """Return the seconds between steps 5 and 6, of two runs, if the last group's disk is slow."""
    runner, groups = ProgramRunner(0, monkeypatch), ",".join(map(str, range(group_count)))
    runner.run_script(f"""
        job group_count={group_count} min_replicas={min_replicas} final_step=5
        start A,{groups}
        wait A saved_step=4
    """)
    delay_new_checkpoint_files(runner, group_count - 1, write_seconds)
    started_at = runner.world.now
    runner.run_script(f"""
        sleep {min(write_seconds, 30)}
        wait-finished {groups} 5
        start-run {groups} 6
    """)
    delay_new_checkpoint_files(runner, group_count - 1, write_seconds)
    while runner.job.invariants.saved_step < 6:
        assert runner.world.now < started_at + 300
        runner.run_script("sleep 1")
    return runner.world.now - started_at


@pytest.mark.parametrize(
    ("group_count", "min_replicas", "max_seconds"), [(2, 2, 110), (3, 3, 110), (3, 2, 70)]
)
def test_base_checkpoint_times_out_only_on_a_replaceable_holder(
    monkeypatch, group_count, min_replicas, max_seconds
):
    """The first run ends after a timeout of 30 s. The second needs one write, or a timeout."""
    assert measure_stage_delay(monkeypatch, group_count, min_replicas, 70) < max_seconds


@parametrize_trigger("write_seconds", 25, 40, "the next run repeats an overdue last checkpoint")
def test_next_run_waits_for_one_checkpoint_write(monkeypatch, write_seconds):
    delay_seconds = measure_stage_delay(monkeypatch, 2, 2, write_seconds)
    check_promise(delay_seconds < write_seconds + 10, delay_seconds)


def block_base_checkpoint(monkeypatch, slow_groups=(2,), write_seconds=10_000):
    """Return once step 6, the first of a second run, waits for the writes of `slow_groups`."""
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script(f"""
        job group_count=3 min_replicas=3 final_step=5
        {RESTART_DURING_LAST_CHECKPOINT}
    """)
    for group in slow_groups:
        delay_new_checkpoint_files(runner, group, write_seconds)
    runner.run_script("wait A 'stall_reason~step 6 waits for the checkpoint writes'")
    return runner


def request_drains(runner):
    """Send what each member sends on SIGTERM."""
    for member in runner.job.iter_members():
        member.send_reply(messages.Leave(can_step=True, is_from_signal=True))


@pytest.mark.parametrize("is_stop", [False, True])
def test_run_ends_during_a_hung_base_checkpoint(monkeypatch, is_stop):
    """The next run still saves step 6 only with a complete checkpoint of step 5."""
    runner = block_base_checkpoint(monkeypatch)
    if is_stop:
        runner.run_script("request-stop 0")
    else:
        request_drains(runner)
    runner.run_script(f"""
        wait-sent A 0 Release
        wait-sent A 1 Release
        wait-sent A 2 Release
        expect A saved_step=5
        expect-copies 5 2
        sleep 1
        kill A
        start A
        {RESUME_WITH_SLOW_WRITES}
    """)


@pytest.mark.parametrize("group", [0, 2])
def test_forced_drain_ends_during_a_hung_base_checkpoint(monkeypatch, group):
    runner = block_base_checkpoint(monkeypatch)
    runner.job.operator.drain_group(group, force=True)
    runner.run_script("sleep 40")
    results = [(result.is_successful, result.text) for result in runner.job.operator.drain_results]
    assert results == [(True, f"group {group} was drained at saved step 5")]


def test_shrink_removes_the_hung_writer_of_a_base_checkpoint(monkeypatch):
    block_base_checkpoint(monkeypatch).run_script("""
        resize A 2 2
        wait A saved_step=6
        expect A checkpoint_step=5 groups=0,1
        wait-result 'is complete'
    """)


def test_resize_that_keeps_the_hung_writer_saves_no_step(monkeypatch):
    block_base_checkpoint(monkeypatch, slow_groups=[0]).run_script("""
        resize A 2 2
        sleep 200
        expect A saved_step=5 groups=0,1 epoch=3
    """)


def test_drain_aborts_no_step_if_all_base_checkpoint_writes_are_slow(monkeypatch):
    request_drains(runner := block_base_checkpoint(monkeypatch, range(3), write_seconds=10))
    runner.run_script("""
        slow-checkpoints 35  # The running write lacks group 0, so another one follows.
        sleep 42
        expect A saved_step=5
        wait A saved_step=6 epoch=2
    """)


@pytest.mark.parametrize(
    "slow_groups",
    [[2], [1, 2], pytest.param([0, 1, 2], marks=mark_known_issue("no disk shows a usual time"))],
)
def test_drain_ends_for_any_number_of_hung_base_checkpoint_writes(monkeypatch, slow_groups):
    runner = block_base_checkpoint(monkeypatch, slow_groups)
    runner.job.operator.drain_group(0, force=True)
    runner.run_script("sleep 120")
    check_promise(runner.job.operator.drain_results)


@parametrize_trigger("write_seconds", 10, 10_000, "a fork needs a write on the hung disk")
def test_rollback_starts_during_a_base_checkpoint(monkeypatch, write_seconds):
    runner = block_base_checkpoint(monkeypatch, write_seconds=write_seconds)
    runner.run_script("roll-back A 0\nsleep 120")
    result = runner.job.operations.clients[-1].result
    check_promise(result and result.is_successful, result)


def test_rollback_names_a_hung_writer_and_succeeds_after_a_shrink(monkeypatch):
    block_base_checkpoint(monkeypatch).run_script("""
        roll-back A 0
        sleep 55
        wait-result 'the checkpoint write of group 2 has taken over'
        resize A 2 2
        wait-result 'is complete'
        roll-back A 0
        wait-result 'is complete'
    """)


def start_second_run(monkeypatch, group_count, slow_groups, write_seconds):
    runner, groups = ProgramRunner(0, monkeypatch), ",".join(map(str, range(group_count)))
    runner.run_script(f"""
        job group_count={group_count} min_replicas=2 final_step=5
        {RESTART_DURING_LAST_CHECKPOINT.replace("0,1,2 30", "0,1,2 6").replace("0,1,2", groups)}
    """)
    for group in slow_groups:
        delay_new_checkpoint_files(runner, group, write_seconds)
    return runner


@pytest.mark.parametrize(
    ("group_count", "slow_groups"),
    [(3, [2]), (3, [0]), (5, [3, 4]), (5, [2, 3, 4]), (5, [0, 1, 2])],
)
def test_base_checkpoint_of_hung_disks_is_reassigned(monkeypatch, group_count, slow_groups):
    runner = start_second_run(monkeypatch, group_count, slow_groups, 10_000)
    runner.run_script("sleep 130\nexpect A saved_step=6")


@pytest.mark.parametrize("slow_groups", [[1, 2], [0, 1, 2]])
def test_base_checkpoint_of_slow_required_disks_completes(monkeypatch, slow_groups):
    start_second_run(monkeypatch, 3, slow_groups, 100).run_script(
        "sleep 220\nexpect A saved_step=6"
    )


def test_write_deadline_grows_with_the_state(monkeypatch):
    """A stripe of 1 GB may take 260 s."""
    runner = block_base_checkpoint(monkeypatch, [1, 2])
    runner.job.services[0].machine.state.checkpoints.record_sizes(shard_bytes=10**9)
    runner.job.operator.drain_group(0, force=True)
    runner.run_script("sleep 250")
    assert not runner.job.operator.drain_results
    runner.run_script("sleep 50")
    assert runner.job.operator.drain_results


def test_last_checkpoint_waits_for_a_slow_majority(monkeypatch):
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script("""
        job group_count=3 min_replicas=2 final_step=5
        start A,0,1,2
        wait A saved_step=4
    """)
    for group in (1, 2):
        delay_new_checkpoint_files(runner, group, 100)
    runner.run_script("sleep 95\nwait-finished 0,1,2 5\nexpect-copies 5 3")
