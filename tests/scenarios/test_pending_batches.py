"""Bad batches shortly before the end of a run, and the batches that they leave pending."""

from collections import Counter

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.launcher.policy import MAX_STALLED_FAILURES_OF_ALL


def list_end_warnings(script):
    lines = []
    runner = ScenarioRunner(seed=0, trace=lines.append)
    runner.run_script(f"job group_count=3 min_replicas=2 final_step=12\n{script}\nsleep 5")
    runner.run_script("expect A saved_step>10")
    return [line for line in lines if "with pending batches" in line]


def test_end_of_a_run_names_its_pending_batches():
    (warning,) = list_end_warnings("bad-batches 33 non_finite\nstart A,0,1,2\nwait A saved_step=12")
    assert "neither trained nor quarantined: 33 (1 in total)" in warning


def test_end_of_a_run_names_no_quarantined_batch():
    assert not list_end_warnings("bad-batches 0 non_finite\nstart A,0,1,2\nwait A saved_step=12")


@pytest.mark.parametrize("group_count", [1, 3])
def test_crashes_before_each_acknowledgement_stay_within_the_launchers_limit(group_count):
    """A batch that raises at once ends a speculative computation before its base step is saved."""
    runner, crash_counts = ScenarioRunner(seed=0), Counter()
    groups = ",".join(map(str, range(group_count)))
    runner.run_script(f"""
        job group_count={group_count} min_replicas={group_count // 2 + 1} has_launchers=true
        bad-batches {10 * group_count}:{18 * group_count} exited
        start A,{groups}
    """)
    job = runner.job
    job.do_bad_batches_fail_at_once = True
    job.on_bad_batch = lambda member: crash_counts.update(
        [(job.invariants.saved_step, member.group)]
    )
    runner.run_script("restart-hung-groups 15\nexpect A saved_step>14")
    assert max(crash_counts.values()) < MAX_STALLED_FAILURES_OF_ALL


def run_job(batches_per_step, fault, bad_count, step_count, offset=0):
    """Run a job that ends `step_count` steps after a range's first one."""
    runner, first_index = ScenarioRunner(seed=0), 10 * (batches_per_step or 3) + offset
    runner.run_script(f"""
        job group_count=3 min_replicas=2 has_launchers=true compute_seconds=0.3 \
            batches_per_step={batches_per_step} final_step={10 + step_count}
        bad-batches {first_index}:{first_index + bad_count} {fault}
        start A,0,1,2
    """)
    invariants = runner.job.invariants
    while invariants.saved_step < 10 + step_count:
        assert runner.world.now < 600
        runner.run_script("restart-hung-groups 1")
    return runner


def run_to_final_step(*arguments, **keywords):
    """Return the healthy batches that are pending at the job's end."""
    runner = run_job(*arguments, **keywords)
    used_batches = runner.job.invariants.branch.used_batches
    return sorted(set(range(max(used_batches))) - used_batches - runner.job.bad_batches.keys())


@pytest.mark.parametrize(
    ("batches_per_step", "bad_count", "step_count"),
    [(0, 6, 1), (0, 18, 3), (0, 60, 1), (0, 60, 10), (6, 6, 3), (6, 40, 1)],
)
def test_non_finite_range_leaves_no_healthy_batch_pending(batches_per_step, bad_count, step_count):
    assert run_to_final_step(batches_per_step, "non_finite", bad_count, step_count) == []


@parametrize_trigger("batches_per_step", 0, 3, "a list's bad batch takes up to three attempts")
def test_final_step_passes_a_non_finite_range_within_a_minute(batches_per_step):
    runner = run_job(batches_per_step, "non_finite", 300, 1)
    check_promise(runner.world.now < 60, runner.world.now)


def test_batch_below_a_non_finite_range_stays_in_the_final_step():
    assert run_to_final_step(7, "non_finite", 20, 1, offset=1) == []


@parametrize_trigger("bad_count", 60, 1000, "the search in order is bounded")
def test_long_non_finite_range_leaves_no_healthy_batch_pending(bad_count):
    pending_indexes = run_to_final_step(0, "non_finite", bad_count, 1)
    check_promise(not pending_indexes, pending_indexes)


@pytest.mark.parametrize("batches_per_step", [0, 6])
def test_pending_batches_replace_those_that_crash_in_the_last_steps(batches_per_step):
    assert run_to_final_step(batches_per_step, "exited", 100, 30) == []


@parametrize_trigger("step_count", 30, 3, "a launcher's restarts cannot find the range's end")
def test_crashing_range_leaves_no_healthy_batch_pending(step_count):
    pending_indexes = run_to_final_step(0, "exited", 18, step_count)
    check_promise(not pending_indexes, pending_indexes)


@parametrize_trigger("final_step", 14, 11, "each batch gets two attempts in the final step")
def test_single_group_passes_three_crashing_batches_within_the_launchers_limit(final_step):
    runner, crash_counts = ScenarioRunner(seed=0), Counter()
    runner.run_script(f"""
        job group_count=1 min_replicas=1 has_launchers=true final_step={final_step}
        bad-batches 10:13 exited
        start A,0
    """)
    runner.job.on_bad_batch = lambda _: crash_counts.update([runner.job.invariants.saved_step])
    runner.run_script(f"restart-hung-groups 15\nexpect A saved_step={final_step}")
    check_promise(max(crash_counts.values()) < MAX_STALLED_FAILURES_OF_ALL, str(crash_counts))
