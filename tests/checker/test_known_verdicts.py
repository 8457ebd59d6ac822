"""Verdicts on archived histories whose evidence is ambiguous."""

import tarfile
from pathlib import Path

import pytest
from checker.recorded_runs import LEARNER, SERVICE, History, append_event, get_event
from checker.test_missing_evidence import truncate_killed_group
from checker.test_progress import STALL_SECONDS, TWO_GROUPS, insert_stall
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger

from epochfence import ConfigurationError
from epochfence.testing.checker import check_history


def extract_history(version, directory):
    with tarfile.open(Path(__file__).with_name(f"history-{version}.tar.xz")) as archive:
        archive.extractall(directory / version, filter="data")
    return directory / version / "history"


def truncate_files(history, end_time):
    history.files = {
        name: [event for event in events if event["time"] < end_time]
        for name, events in history.files.items()
        if events[0]["time"] < end_time
    }


@pytest.fixture
def history(tmp_path_factory):
    return History(extract_history("0.3.0", tmp_path_factory.mktemp("run")))


@pytest.mark.parametrize(
    ("has_log", "protocol", "has_fence", "is_violation"),
    [
        (True, 3, False, True),
        (True, 5, True, True),
        (False, 3, False, False),
        (False, 5, False, True),
        (False, 5, True, False),
    ],
)
def test_transfer_that_is_open_at_a_service_crash_needs_an_end(
    history, tmp_path, has_log, protocol, has_fence, is_violation
):
    crashed, restarted = history.get_events(SERVICE), history.get_events(SERVICE, -1)
    header, _, term, epoch, *_ = restarted  # This service has started on an empty disk.
    term, epoch, header["protocol"] = term["body"]["term"], epoch["body"], protocol
    transfer = get_event(history, SERVICE, "log", "TransferRecord", 0)["body"]
    append_event(crashed, "log", transfer | {"transfer_id": "endless", "epoch": epoch["number"]})
    if has_log:
        del restarted[3:5], restarted[1]
    if has_fence:
        append_event(restarted, "log", {"type": "TransferFence", "term": term})
    append_event(restarted, "log", epoch | {"number": epoch["number"] + 1, "term": term})
    violations = check_history(history.write_files(tmp_path)).violations
    assert ("no record ends transfer endless" in str(violations)) == is_violation


def check_declaration_is_required(directory, text):
    report = check_history(directory)
    assert report.verdict == "inconclusive"
    assert any(text in gap.text and "--interrupted" in gap.text for gap in report.missing_evidence)
    assert check_history(directory, is_interrupted=True).verdict == "passed"


def test_missing_last_records_of_a_restarted_member_do_not_pass(history, tmp_path):
    del history.files["chaos"]
    for hello in history.find_objects(lambda item: item.get("type") == "Hello"):
        hello["launcher_id"] = "launcher"
    truncate_files(history, history.get_events(SERVICE, -1)[0]["time"])
    truncate_killed_group(history)
    check_declaration_is_required(history.write_files(tmp_path), "no file of rank")


def test_files_that_are_all_truncated_do_not_pass(history, tmp_path):
    del history.files["chaos"]
    history.workload_text = None
    truncate_files(history, get_event(history, SERVICE, "log", "CommitRecord")["time"])
    check_declaration_is_required(history.write_files(tmp_path), "may be truncated")


def test_two_jobs_in_one_directory_are_refused(tmp_path):
    for version in ("0.2.0", "0.3.0"):
        assert check_history(extract_history(version, tmp_path)).verdict == "passed"
    with pytest.raises(ConfigurationError, match="check each in its own directory"):
        check_history(tmp_path)


@mark_known_issue("the checker counts running groups, and not what their disks can prove")
def test_required_stall_of_a_bare_majority_after_a_power_loss_does_not_fail(history, tmp_path):
    started_at = insert_stall(history)
    for duration, targets in ((1, [*TWO_GROUPS, "service-0"]), (STALL_SECONDS - 1, [LEARNER])):
        body = {"name": "power_loss", "targets": targets, "id": duration}
        history.files["chaos"] += [
            {"time": started_at, "kind": "fault", "body": body},
            {"time": started_at + duration, "kind": "fault_end", "body": body},
        ]
    report = check_history(history.write_files(tmp_path))
    assert {violation.promise for violation in report.violations} <= {"P5"}
    check_promise(report.verdict != "failed", report.violations)


@parametrize_trigger("outlives_epoch", False, True, "only the lost service knew the transfer")
def test_transfer_of_a_partitioned_service_that_is_lost_has_an_end(
    history, tmp_path, outlives_epoch
):
    lost, successor = history.get_events(SERVICE), history.get_events(SERVICE, -1)
    header, _, term, epoch, *_ = successor
    term, epoch, header["protocol"] = term["body"]["term"], epoch["body"], 5
    transfer = get_event(history, SERVICE, "log", "TransferRecord", 0)["body"]
    append_event(successor, "log", {"type": "TransferFence", "term": term})
    append_event(successor, "log", epoch | {"number": epoch["number"] + 1, "term": term})
    delay = (successor[-1]["time"] - lost[-1]["time"] + 1) * outlives_epoch
    append_event(lost, "log", transfer | {"transfer_id": "spare", "epoch": epoch["number"]}, delay)
    violations = check_history(history.write_files(tmp_path)).violations
    check_promise("no record ends transfer spare" not in str(violations), violations)
