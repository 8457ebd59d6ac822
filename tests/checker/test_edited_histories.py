"""Breaks each rule in a copy of one real history, and expects exactly that promise to fail."""

import copy
import json
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from checker.recorded_runs import (
    SERVICE_OPTIONS,
    WORKLOAD,
    History,
    Json,
    get_violated_promises,
    replace_last_group,
    select_events,
    wait_for_more_steps,
)

from epochfence.errors import ConfigurationError
from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster

LEADER, FOLLOWER, LEARNER, SERVICE = "group-0-rank-0", "group-0-rank-1", "group-2-rank-0", "service"
WRONG_CHECKSUM = "f" * 32
Edit = Callable[[History], None]
EDITS: list[tuple[str, str, Edit]] = []


@pytest.fixture(scope="module")
def recorded_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Three groups of two: a group is replaced, then the service restarts on an empty disk."""
    with Cluster(
        tmp_path_factory.mktemp("run"),
        group_count=3,
        group_size=2,
        workload=WORKLOAD,
        service_options=SERVICE_OPTIONS,
    ) as cluster:
        cluster.start_all()
        cluster.wait_for_groups(range(3))
        wait_for_more_steps(cluster, 6)
        replace_last_group(cluster)
        cluster.restart(*cluster.services, wipe=True)
        wait_for_more_steps(cluster, 6)
        cluster.kill(*cluster.services)
    return cluster.history_directory


@pytest.fixture
def history(recorded_directory: Path) -> History:
    return History(recorded_directory)


def breaks_promise(promise: str, expected_text: str) -> Callable[[Edit], Edit]:
    def register_edit(edit: Edit) -> Edit:
        EDITS.append((promise, expected_text, edit))
        return edit

    return register_edit


def get_event(history: History, prefix: str, kind: str, name: str | None, index: int = 3) -> Json:
    return select_events(history.get_events(prefix), kind, name)[index]


def get_last_epoch(history: History) -> Json:
    record: Json = get_event(history, SERVICE, "log", "EpochRecord", -1)["body"]
    return record


def move_event(events: list[Json], event: Json, predecessor: Json) -> None:
    events.remove(event)
    events.insert(events.index(predecessor) + 1, event)


def append_event(events: list[Json], kind: str, body: Json, delay: float = 0.0) -> None:
    events.append({"time": events[-1]["time"] + delay, "kind": kind, "body": body})


def append_epoch(history: History, **changes: object) -> Json:
    """Log a further epoch whose schedule continues correctly after the last saved step."""
    commits = history.find_objects(lambda item: "checkpoint" in item and "attempt" in item)
    record = copy.deepcopy(get_last_epoch(history))
    record |= {"base_commit": max(commits, key=lambda commit: commit["value"]["step"])}
    record |= {"number": record["number"] + 1, **changes}
    append_event(history.get_events(SERVICE, -1), "log", record)
    return record


@breaks_promise("P1", "without an equal acknowledgement")
def drop_acknowledgement(history: History) -> None:
    history.get_events(LEADER).remove(get_event(history, LEADER, "sent", "Acknowledge"))


@breaks_promise("P1", "before it had acknowledged")
def acknowledge_after_commit(history: History) -> None:
    events = history.get_events(LEADER)
    move_event(events, get_event(history, LEADER, "sent", "Acknowledge"), events[-1])


@breaks_promise("P1", "never had checksum")
def change_rank_checksum(history: History) -> None:
    get_event(history, FOLLOWER, "reply", "Applied")["body"]["checksum"] = WRONG_CHECKSUM


@breaks_promise("P1", "told its program of checksum")
def change_announced_checksum(history: History) -> None:
    get_event(history, FOLLOWER, "saved", None)["body"]["checksum"] = WRONG_CHECKSUM


@breaks_promise("P1", "told its program that step")
def repeat_saved_callback(history: History) -> None:
    history.get_events(FOLLOWER).append(get_event(history, FOLLOWER, "saved", None))


@breaks_promise("P1", "different results")
def fork_saved_step(history: History) -> None:
    commit = get_event(history, SERVICE, "log", "CommitRecord")["body"]
    commit["value"]["update_checksums"][0] = WRONG_CHECKSUM


@breaks_promise("P1", "after saved step")
def lower_saved_step(history: History) -> None:
    history.get_events(SERVICE).append(get_event(history, SERVICE, "log", "CommitRecord"))


@breaks_promise("P1", "differs from the state recomputed")
def agree_on_wrong_state(history: History) -> None:
    checksum = get_event(history, FOLLOWER, "saved", None)["body"]["checksum"]
    history.files = json.loads(json.dumps(history.files).replace(checksum, WRONG_CHECKSUM))


@breaks_promise("P1", "different command sequences")
def change_command_of_one_rank(history: History) -> None:
    get_event(history, FOLLOWER, "command", "Compute")["body"]["contributor_count"] = 9


@breaks_promise("P1", "before it held the update")
def apply_before_reduce_ends(history: History) -> None:
    history.get_events(FOLLOWER).remove(get_event(history, FOLLOWER, "reply", "Reduced"))


@breaks_promise("P2", "entered epoch")
def admit_unhealed_group(history: History) -> None:
    events = history.get_events(LEARNER, -1)
    for event in select_events(events, "reply", "RankPosition")[1:]:
        events.remove(event)


@breaks_promise("P2", "invalid state")
def admit_invalid_state(history: History) -> None:
    for event in select_events(history.get_events(LEARNER, -1), "reply", "RankPosition"):
        event["body"]["checksum"] = ""


@breaks_promise("P2", "which was never saved")
def use_torn_state(history: History) -> None:
    events = history.get_events(LEARNER, -1)
    position = select_events(events, "reply", "RankPosition")[0]
    position["body"] |= {"step": 2, "checksum": WRONG_CHECKSUM}


@breaks_promise("P3", "two different epochs")
def reuse_epoch_number(history: History) -> None:
    append_epoch(history, number=get_last_epoch(history)["number"])


@breaks_promise("P3", "share this history directory")
def add_epoch_of_another_job(history: History) -> None:
    epoch = get_last_epoch(history)
    append_epoch(history, number=epoch["number"], job=epoch["job"] | {"job_id": "other"})


@breaks_promise("P3", "logged epoch 1 after")
def log_old_epoch(history: History) -> None:
    history.get_events(SERVICE).append(get_event(history, SERVICE, "log", "EpochRecord", 0))


@breaks_promise("P3", "applied an update of epoch 0")
def reduce_in_old_epoch(history: History) -> None:
    get_event(history, FOLLOWER, "command", "Reduce")["body"]["epoch"] = 0


@breaks_promise("P3", "reported to term")
def report_to_old_term(history: History) -> None:
    history.get_events(LEADER).append(get_event(history, LEADER, "sent", "Report", 0))


@breaks_promise("P3", "2 incarnations")
def duplicate_incarnation(history: History) -> None:
    history.files[f"{FOLLOWER}-0"] = history.get_events(FOLLOWER)


@breaks_promise("P4", "was open")
def start_epoch_with_open_transfer(history: History) -> None:
    transfer = get_event(history, SERVICE, "log", "TransferRecord", -1)
    epoch = get_event(history, SERVICE, "log", "EpochRecord", -1)
    move_event(history.get_events(SERVICE), transfer, epoch)


@breaks_promise("P4", "no record ends transfer")
def drop_transfer_records(history: History) -> None:
    events = history.get_events(SERVICE)
    for event in select_events(events, "log", "TransferRecord"):
        events.remove(event)


@breaks_promise("P4", "without a reason")
def abort_without_reason(history: History) -> None:
    get_event(history, SERVICE, "log", "TransferRecord", -1)["body"]["state"] = "aborted"


@breaks_promise("P4", "never told")
def replace_transfer_silently(history: History) -> None:
    events = history.get_events(LEARNER, -1)
    heal = select_events(events, "command", "Heal")[0]
    events.insert(events.index(heal), heal | {"body": heal["body"] | {"transfer_id": "earlier"}})


@breaks_promise("P5", "min_replicas=3")
def raise_minimum(history: History) -> None:
    for job in history.find_objects(lambda item: "min_replicas" in item):
        job["min_replicas"] = 3


@breaks_promise("P5", "without a commit record")
def save_step_without_service(history: History) -> None:
    events = history.get_events(LEADER)
    for event in select_events(events, "received", "Directive"):
        if event["body"]["commit"] and event["body"]["commit"]["value"]["step"] == 3:
            events.remove(event)


@breaks_promise("P5", "no step followed")
def stall_while_healthy(history: History) -> None:
    append_event(history.files["chaos"], "start", {}, delay=61)


@breaks_promise("P6", "exited with code 1")
def crash_survivor(history: History) -> None:
    body = {"role": "member", "group": 0, "rank": 0, "pid": 1, "exit_code": 1}
    append_event(history.files["chaos"], "exit", body | {"is_injected": False})


@breaks_promise("P6", "exited with code 0")
def exit_without_release(history: History) -> None:
    body = {"role": "member", "group": 0, "rank": 0, "pid": history.get_events(LEADER)[0]["pid"]}
    append_event(history.files["chaos"], "exit", body | {"exit_code": 0, "is_injected": False})


@breaks_promise("P6", "no member had failed")
def abort_attempt_without_failure(history: History) -> None:
    directive = {"type": "Directive", "epoch": 1, "attempt": 99, "commit": None}
    append_event(history.get_events(LEADER), "received", directive)


@breaks_promise("P7", "without it")
def lose_steps_in_new_term(history: History) -> None:
    append_epoch(history, term=[9, 9], base_commit=get_last_epoch(history)["base_commit"])


@breaks_promise("P7", "did not sync stripe")
def skip_stripe(history: History) -> None:
    request_id = get_event(history, LEADER, "command", "Apply")["body"]["request_id"]
    for command in history.find_objects(
        lambda o: "stripe" in o and o.get("request_id") == request_id
    ):
        command["stripe"] = None


@breaks_promise("P7", "has holders")
def store_too_few_copies(history: History) -> None:
    append_epoch(history, holders=[0])


@breaks_promise("P7", "no complete checkpoint")
def truncate_log_early(history: History) -> None:
    retain = {"type": "Retain", "checkpoint_steps": [0], "log_floor": 2}
    append_event(history.get_events(LEADER), "received", retain)


@breaks_promise("P8", "put batch 0")
def acknowledge_other_batch(history: History) -> None:
    get_event(history, LEADER, "sent", "Acknowledge")["body"]["acknowledgement"]["batch_index"] = 0


@breaks_promise("P8", "name different batches")
def announce_other_batch(history: History) -> None:
    get_event(history, LEADER, "saved", None)["body"]["batch_indexes"]["0"] = 0


@breaks_promise("P8", "skips 5 batches")
def skip_outstanding_batches(history: History) -> None:
    append_epoch(history)["schedule"]["next_index"] += 5


@breaks_promise("P8", "a second time")
def reissue_saved_batch(history: History) -> None:
    append_epoch(history)["schedule"]["returned"].append(0)


@breaks_promise("P8", "epoch 1 issues a batch a second time")
def ignore_batch_position(history: History) -> None:
    for events in history.files.values():
        for event in events:
            if event.get("body", {}).get("type") == "Hello":
                event["body"]["batch_position"] = {"batch_count": 2, "pending_batch_indexes": [1]}


@pytest.mark.parametrize(("promise", "text", "edit"), EDITS, ids=[e[2].__name__ for e in EDITS])
def test_edit_violates_exactly_one_promise(
    history: History, tmp_path: Path, promise: str, text: str, edit: Edit
) -> None:
    edit(history)
    violations = check_history(history.write_files(tmp_path)).violations
    assert {violation.promise for violation in violations} == {promise}, violations
    assert any(text in violation.text for violation in violations), violations


def test_recorded_history_passes_and_is_summarized(recorded_directory: Path) -> None:
    report = check_history(recorded_directory)
    assert report.violations == []
    assert report.counts["recomputed_steps"] == report.counts["saved_steps"] == len(report.steps)
    assert not any(name.startswith("unverified") for name in report.counts)
    assert [epoch.groups for epoch in report.epochs[-2:]] == [(0, 1), (0, 1, 2)]
    assert (report.transfers[-1].group, report.transfers[-1].state) == (2, "completed")
    assert [stall.fault for stall in report.stalls] == ["kill"]


def test_stall_and_goodput_follow_from_saved_step_times(history: History, tmp_path: Path) -> None:
    for events in history.files.values():
        for event in events:
            body = event.get("body", {})
            step = (body.get("commit") or body).get("value", {}).get("step", 0)
            event["time"] = 1000 + step + (2.5 if step >= 5 else 0)
    history.files["chaos"] = [{"time": 1003.5, "kind": "fault", "body": {"name": "pause"}}]
    report = check_history(history.write_files(tmp_path))
    assert (report.step_seconds, report.longest_gap_seconds) == (1.0, 3.5)
    assert [stall.seconds for stall in report.stalls] == [2.5]
    batch_count = report.counts["batches"] - report.steps[1].contributor_count
    elapsed = len(report.steps) - 2 + 2.5
    assert report.goodput == pytest.approx(batch_count * WORKLOAD.compute_seconds / 3 / elapsed)


def test_valid_further_epoch_passes(history: History, tmp_path: Path) -> None:
    append_epoch(history, number=50)
    assert get_violated_promises(history.write_files(tmp_path)) == set()


def test_lost_machines_are_counted_as_unverified(history: History, tmp_path: Path) -> None:
    for name in history.get_names("group-2") + history.get_names(SERVICE):
        del history.files[name]
    report = check_history(history.write_files(tmp_path))
    assert report.violations == []
    assert report.counts["unverified_acknowledgements"] > 0
    assert report.counts["recomputed_steps"] == len(report.steps)


def test_torn_files_in_nested_directories_pass(history: History, tmp_path: Path) -> None:
    history.write_files(tmp_path / "machine-0")
    for name in history.get_names("group-0"):
        path = tmp_path / "machine-0" / f"{name}.jsonl"
        data = path.read_bytes()
        path.unlink()
        (tmp_path / path.name).write_bytes(data[: data.index(b"\n", len(data) // 2)])
    report = check_history(tmp_path)
    assert (report.violations, report.counts["torn_files"]) == ([], 2)


@pytest.mark.parametrize(
    "line", ["garbage", '{"time": 1, "kind": "command", "body": {}}', '{"time": 1, "format": 2}']
)
def test_invalid_line_is_an_error(history: History, tmp_path: Path, line: str) -> None:
    path = history.write_files(tmp_path) / f"{history.get_names(LEADER)[0]}.jsonl"
    path.write_text(f"{line}\n{path.read_text()}")
    with pytest.raises(ConfigurationError, match=f"line 1 of .*{LEADER}"):
        check_history(tmp_path)


def test_history_without_steps_is_an_error(history: History, tmp_path: Path) -> None:
    with pytest.raises(ConfigurationError, match="no member files"):
        check_history(tmp_path)
    history.files = {name: events[:1] for name, events in history.files.items()}
    with pytest.raises(ConfigurationError, match="has a saved step"):
        check_history(history.write_files(tmp_path))


def test_command_exit_codes(history: History, recorded_directory: Path, tmp_path: Path) -> None:
    def run_check(*arguments: object) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-m", "epochfence", "check", *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True)

    passed, empty = run_check(recorded_directory), run_check(tmp_path)
    assert (passed.returncode, "PASSED" in passed.stdout) == (0, True)
    assert (empty.returncode, "no member files" in empty.stderr) == (2, True)
    crash_survivor(history)
    failed = run_check(history.write_files(tmp_path), "--json")
    assert failed.returncode == 1
    assert [violation["promise"] for violation in json.loads(failed.stdout)["violations"]] == ["P6"]
