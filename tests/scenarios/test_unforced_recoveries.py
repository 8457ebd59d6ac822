"""Recoveries that version 0.5.0 completed by itself, and that now need `recover --force`.

Each runs without its force as an expected failure, and with the service's log as a control.
"""

from pathlib import Path

import pytest
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from scenarios.runner import TIMEOUT_SECONDS, ScenarioRunner
from scenarios.scripted_job import EMPTY_REPORT, ScriptedJob, create_epoch, create_report
from simulator import test_history_loss

from epochfence.protocol.records import CommitRecord
from scenarios import test_backup_before_growth

DIRECTORY = Path(__file__).parent
LOST_LOG_REASON = "lacks the log that proposed that epoch"
UNPROVEN_STALL_KINDS = ("recovering", "unconfirmed_epoch", "standby")
LOST_LOG_SCRIPTS = [
    "batches/revised-step-is-adopted",
    "batches/revision-survives-a-power-loss",
    "commit/saved-step-survives-two-recoveries",
    "recovery/absent-group-has-step-zero",
    "recovery/absent-group-may-have-step-zero",
    "recovery/empty-group-is-no-proof",
    "recovery/old-disk-in-the-first-epoch",
    "recovery/old-disk-refutes-no-step",
    "recovery/replacements-are-no-proof",
    "resize/added-group-prevents-a-new-job",
    "resize/added-group-reports-before-the-first-epoch",
    "resize/empty-added-groups-complete-the-proof",
    "resize/empty-removed-groups-complete-the-proof",
    "resize/index-reuse",
    "resize/stopped-job",
]
OTHER_FORCED_SCRIPTS = [
    "commit/corrupt-acknowledgement-needs-a-force",
    "recovery/admitted-old-disk-refutes-no-step",
    "recovery/admitted-old-disks-lack-a-retained-step",
    "recovery/cold-start-waits-for-absent-groups",
    "recovery/rebooted-originals-are-no-proof",
    "recovery/replaced-halves-do-not-fork",
    "recovery/two-old-disks-lack-a-retained-step-zero",
    "resize/unadmitted-group-completes-no-majority",
]
needs_force = mark_known_issue("no report proves that the remaining disks are current")


def read_script(name, *replacements):
    script = (DIRECTORY / f"{name}.txt").read_text()
    for old, new in replacements:
        assert old in script
        script = script.replace(old, new)
    return script


def require_recovery(runner, service, reason=LOST_LOG_REASON):
    """Replaces `force-unproven`: the stall with `reason` must end without an operator."""
    deadline = runner.world.now + TIMEOUT_SECONDS
    runner._run_sleep(5)  # A running service first has to notice the fault.
    while runner._get_status(service)["stall_kind"] in UNPROVEN_STALL_KINDS:
        if runner.world.now > deadline:
            runner._run_expect(service, f"stall_reason~{reason}", "stall_reason~recover --force")
            check_promise(False, runner._get_status(service)["stall_reason"])
        runner._run_sleep(0.1)


@pytest.fixture
def without_force(monkeypatch):
    monkeypatch.setattr(ScenarioRunner, "_run_force_unproven", require_recovery)


@needs_force
@pytest.mark.parametrize("name", LOST_LOG_SCRIPTS + OTHER_FORCED_SCRIPTS)
def test_script_needs_no_force(name, without_force):
    ScenarioRunner(seed=0).run_script(read_script(name))


@needs_force
@pytest.mark.parametrize(
    ("name", "replacement"),
    [
        ("recovery/cold-start-waits-for-absent-groups", (" for up to 30 s", "")),
        ("recovery/late-acknowledgement", ("start A,0,2,3", "start A,0,2,3\nforce-unproven A")),
    ],
    ids=["cold-start", "late-acknowledgement"],
)
def test_script_with_an_empty_instead_of_an_old_log_needs_no_force(
    name, replacement, without_force
):
    script = read_script(name, ("restore-disk A", "lose-disk A"), replacement)
    ScenarioRunner(seed=0).run_script(script)


@needs_force
def test_standby_takes_over_with_restarted_groups():
    runner = ScenarioRunner(seed=0)
    runner.run_script(read_script("recovery/takeover-with-restarted-groups").split("sleep 40")[0])
    require_recovery(runner, "B")
    runner.run_script("save-steps B 1,2,3")


@needs_force
@pytest.mark.parametrize(
    ("run_test", "arguments"),
    [
        (test_history_loss.test_bare_majority_with_an_old_disk_waits, ("lose-disk", "1,2", 0)),
        (test_history_loss.test_bare_majority_with_an_old_disk_waits, ("lose-disk", "0,1", 2)),
        (test_history_loss.test_majority_of_an_even_count_resumes_with_an_old_disk, ("lose-disk",)),
        (test_backup_before_growth.test_cold_start_waits_for_the_other_groups_of_the_options, ()),
    ],
)
def test_one_old_disk_needs_no_force(run_test, arguments, without_force):
    run_test(*arguments)


class RetainedLogRunner(ScenarioRunner):
    """A lost service disk keeps its last epoch, but no later commit, so steps are still adopted."""

    def _replace_disk(self, node, content):
        if not node.isdecimal() and not content:
            content = list(self._get_disk(node))
            while isinstance(content[-1], CommitRecord):
                content.pop()
        super()._replace_disk(node, content)


@pytest.mark.parametrize("name", LOST_LOG_SCRIPTS)
def test_script_with_the_proposing_log_needs_no_force(name):
    script = read_script(name, ("force-unproven A\n", ""))
    for seed in range(2):
        RetainedLogRunner(seed).run_script(script)


@mark_known_issue("a corrupt acknowledgement looks like a changed apply_update")
@pytest.mark.parametrize("name", ["after-a-lost-log", "needs-a-force"])
def test_two_groups_outvote_a_corrupt_acknowledgement(name):
    """Each script's first force only replaces the proof of its epoch."""
    runner = ScenarioRunner(seed=0)
    script, separator, _ = read_script(f"commit/corrupt-acknowledgement-{name}").partition(
        "\nsleep 20\n"
    )
    assert separator
    runner.run_script(f"{script}\nsleep {TIMEOUT_SECONDS}")
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"] or "no group reproduces" in status.stall_reason
    check_promise(status.counters["commits"] >= 10, status.stall_reason)


@parametrize_trigger("empty_count", 0, 1, "the other disks may be old copies that hide a step")
def test_restart_of_a_first_epoch_keeps_the_job_id(empty_count):
    job, epoch = ScriptedJob(3, 2), create_epoch(3, 2)
    for group in range(3):
        job.connect_group(
            group, EMPTY_REPORT if group < empty_count else create_report(epoch, None)
        )
    job.wait_until(lambda: job.get_status().job_id)
    check_promise(job.get_status().job_id == epoch.job.full_id, job.get_status().job_id)
