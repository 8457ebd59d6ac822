"""Missing evidence never passes, unless it is a torn line or a power loss took it."""

import pytest
from checker.recorded_runs import (
    FOLLOWER,
    LEARNER,
    SERVICE,
    WRONG_CHECKSUM,
    get_event,
    select_events,
)

from epochfence.testing.checker import check_history


def tear_last_line(path):
    path.write_bytes(path.read_bytes()[:-10])


def truncate_killed_group(history):
    """Drop the last three steps from the files of the group that was killed."""
    names = [history.get_names(f"group-2-rank-{rank}")[0] for rank in range(2)]
    for events in map(history.files.get, names):
        del events[events.index(select_events(events, "command", "Apply")[-3]) :]
    return names


@pytest.mark.parametrize("damage", ["delete", "empty", "keep_header", "halve", "tear_after_header"])
@pytest.mark.parametrize("prefix", [SERVICE, "chaos", FOLLOWER, "group-1", "group"])
def test_damaged_files_are_inconclusive(history, tmp_path, prefix, damage):
    for path in history.write_files(tmp_path).glob(f"{prefix}*.jsonl"):
        lines = path.read_text().splitlines(keepends=True)
        line_count = {"keep_header": 1, "halve": len(lines) // 2, "tear_after_header": 2}
        path.write_text("".join(lines[: line_count.get(damage, 0)]))
        if damage == "delete":
            path.unlink()
        elif damage == "tear_after_header":
            tear_last_line(path)
    report = check_history(tmp_path)
    assert report.verdict == "inconclusive", report.violations


def test_no_single_file_passes(history, tmp_path):
    files = history.files
    for kept in files:
        history.files = {name: events if name == kept else [] for name, events in files.items()}
        report = check_history(history.write_files(tmp_path))
        assert report.verdict == "inconclusive", (kept, report.violations)


@pytest.mark.parametrize("name", ["CommitRecord", "EpochRecord"])
def test_unlogged_record_is_inconclusive(history, tmp_path, name):
    history.get_events(SERVICE).remove(get_event(history, SERVICE, "log", name, 1))
    assert check_history(history.write_files(tmp_path)).verdict == "inconclusive"


def test_torn_last_lines_in_nested_directories_pass(history, tmp_path):
    for path in history.write_files(tmp_path / "machine-0").glob("*.jsonl"):
        tear_last_line(path)
    report = check_history(tmp_path)
    assert (report.violations, report.missing_evidence) == ([], [])
    assert report.counts["torn_files"] == len(history.files)


def test_torn_line_excuses_no_wrong_checksum(history, tmp_path):
    get_event(history, FOLLOWER, "reply", "Applied")["body"]["checksum"] = WRONG_CHECKSUM
    tear_last_line(history.write_files(tmp_path) / f"{history.get_names(FOLLOWER)[0]}.jsonl")
    assert any("never had checksum" in v.text for v in check_history(tmp_path).violations)


@pytest.mark.parametrize(
    ("fault", "is_torn", "verdict"),
    [("power_loss", False, "passed"), ("kill", True, "passed"), ("kill", False, "inconclusive")],
)
def test_only_a_power_loss_takes_records(history, tmp_path, fault, is_torn, verdict):
    select_events(history.files["chaos"], "fault")[0]["body"]["name"] = fault
    names = truncate_killed_group(history)
    history.write_files(tmp_path)
    for name in names if is_torn else ():
        tear_last_line(tmp_path / f"{name}.jsonl")
    report = check_history(tmp_path)
    assert report.verdict == verdict, (report.violations, report.missing_evidence)
    assert report.counts["unverified_rank_checksums"] > 0


def test_launched_job_needs_no_fault_log_for_a_single_crash(history, tmp_path):
    restarted_at = history.get_events(SERVICE, -1)[0]["time"]
    del history.files["chaos"]
    for hello in history.find_objects(lambda item: item.get("type") == "Hello"):
        hello["launcher_id"] = "launcher"
    (gap,) = check_history(
        history.write_files(tmp_path / "two-crashes"), is_interrupted=True
    ).missing_evidence
    assert gap.promises == ("P6",) and "after group-2" in gap.text

    del history.files[history.get_names(SERVICE)[-1]]
    for events in history.files.values():
        events[:] = [event for event in events if event["time"] < restarted_at]
    assert len(history.get_names(LEARNER)) == 2
    assert (
        check_history(history.write_files(tmp_path / "one-crash"), is_interrupted=True).verdict
        == "passed"
    )
