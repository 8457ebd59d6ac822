"""A long range of bad batches, such as those of one corrupt file."""

import pytest
from scenarios.runner import ScenarioRunner
from scenarios.test_known_omissions import get_status, start_scenario

LARGE_JOB_OPTIONS = "group_count=12 min_replicas=7 has_launchers=true compute_seconds=0.3"
LARGE_JOB_GROUPS = ",".join(map(str, range(12)))


@pytest.mark.parametrize(
    ("first_index", "batch_count", "batches_per_step"),
    [(30, 50, 0), (30, 300, 0), (1600, 300, 0), (1600, 300, 12)],
)
def test_range_of_bad_batches_is_quarantined(first_index, batch_count, batches_per_step):
    end_index = first_index + batch_count
    script = f"bad-batches {first_index}:{end_index} non_finite"
    runner = start_scenario(f"batches_per_step={batches_per_step}", script)
    for _ in range(batch_count // 20):
        saved_step = get_status(runner).saved_step
        runner.run_script("sleep 50")
        status = get_status(runner)
        assert status.saved_step > saved_step
        if len(status.quarantined_batches) == batch_count:
            break
    indexes = sorted(batch.batch_index for batch in status.quarantined_batches)
    assert indexes == list(range(first_index, end_index))


@pytest.mark.parametrize("batches", ["30:3000:2", "30:50,51:71,72:92,93:113,114:134"])
def test_large_share_of_bad_batches_outside_one_range_stalls_with_its_reason(batches):
    runner = start_scenario(script=f"bad-batches {batches} non_finite\nsleep 60")
    assert get_status(runner).stall_kind == "bad_batches"


def start_large_job(batches_per_step, options=""):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job {LARGE_JOB_OPTIONS} batches_per_step={batches_per_step} {options}
        start A,{LARGE_JOB_GROUPS}
        save-steps A {LARGE_JOB_GROUPS}
    """)
    return runner


def list_quarantined_indexes(runner):
    return sorted(batch.batch_index for batch in get_status(runner).quarantined_batches)


@pytest.mark.parametrize("batches_per_step", [0, 24])
@pytest.mark.parametrize("batch_count", [10, 40])
def test_range_that_crashes_many_groups_at_once_is_quarantined(batch_count, batches_per_step):
    runner = start_large_job(batches_per_step)
    runner.run_script(f"bad-batches 120:{120 + batch_count} exited")
    for _ in range(6):
        saved_step = get_status(runner).saved_step
        runner.run_script("restart-hung-groups 8")
        assert get_status(runner).saved_step > saved_step
        if len(list_quarantined_indexes(runner)) == batch_count:
            break
    assert list_quarantined_indexes(runner) == list(range(120, 120 + batch_count))


def check_no_batch_is_left_out(runner):
    runner.run_script("restart-hung-groups 10")
    assert list_quarantined_indexes(runner) == []
    assert set(range(200)) <= runner.job.invariants.branch.used_batches


@pytest.mark.parametrize("batches_per_step", [0, 24])
@pytest.mark.parametrize("step_count", [0, 1, 2])
def test_repeated_preemptions_quarantine_no_batch(step_count, batches_per_step):
    """All groups are killed ten times, each time `step_count` steps after their restart."""
    runner = start_large_job(batches_per_step)
    for _ in range(10):
        status = get_status(runner)
        runner.run_script(f"""
            kill {LARGE_JOB_GROUPS}
            start {LARGE_JOB_GROUPS}
            wait A epoch>{status.epoch} saved_step>{status.saved_step + step_count - 1}
            sleep 0.1
        """)
    check_no_batch_is_left_out(runner)


@pytest.mark.parametrize("batches_per_step", [0, 24])
def test_program_that_crashes_on_every_batch_quarantines_none(batches_per_step):
    runner = start_large_job(batches_per_step)
    runner.run_script("bad-batches 120:99999 exited\nrestart-hung-groups 6")
    runner.job.bad_batches.clear()
    check_no_batch_is_left_out(runner)


def kill_all_groups(runner, kill_count):
    for _ in range(kill_count):
        runner.run_script(f"""
            kill {LARGE_JOB_GROUPS}
            start {LARGE_JOB_GROUPS}
            wait A epoch>{get_status(runner).epoch}
            sleep 0.1
        """)


def check_batches_are_contiguous(runner):
    used_batches = runner.job.invariants.branch.used_batches
    assert sorted(used_batches) == list(range(len(used_batches)))


@pytest.mark.parametrize("batches_per_step", [12, 24])
def test_repeated_preemptions_move_no_batch_of_a_fixed_global_batch(batches_per_step):
    runner = start_large_job(batches_per_step)
    runner.run_script("sleep 0.1")
    saved_step = get_status(runner).saved_step
    kill_all_groups(runner, 4)
    assert get_status(runner).saved_step == saved_step
    runner.run_script(f"wait A saved_step>{saved_step}")
    check_batches_are_contiguous(runner)


@pytest.mark.parametrize("batches_per_step", [0, 12])
@pytest.mark.parametrize("interrupted_step", [9, 10])
@pytest.mark.parametrize("fault", ["preemption", "exception"])
def test_mass_exits_in_the_last_steps_skip_no_batch(fault, interrupted_step, batches_per_step):
    """The exceptions are transient, like those of an unavailable file system."""
    runner = start_large_job(batches_per_step, "final_step=10")
    runner.run_script(f"wait A saved_step>{interrupted_step - 2}\nsleep 0.1")
    if fault == "preemption":
        kill_all_groups(runner, 4)
    else:
        runner.run_script("bad-batches 0:999 exited")
        kill_all_groups(runner, 1)
        runner.run_script("restart-hung-groups 6")
        runner.job.bad_batches.clear()
    assert get_status(runner).saved_step == interrupted_step - 1
    runner.run_script("restart-hung-groups 10")
    assert get_status(runner).saved_step == 10
    check_batches_are_contiguous(runner)


@pytest.mark.parametrize("batch_count", [50, 300])
def test_early_range_is_quarantined_within_one_second_per_batch(batch_count):
    runner = start_scenario(script=f"bad-batches 30:{30 + batch_count} non_finite")
    runner.run_script(f"sleep {batch_count}")
    assert len(get_status(runner).quarantined_batches) == batch_count
