"""Breaks each rule in a copy of one real history, and expects exactly that promise to fail."""

import copy
import itertools
import json
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from checker.recorded_runs import (
    FOLLOWER,
    LEADER,
    LEARNER,
    SERVICE,
    WORKLOAD,
    WRONG_CHECKSUM,
    History,
    Json,
    append_event,
    get_event,
    get_violated_promises,
    move_event,
    select_events,
)

from epochfence.errors import ConfigurationError
from epochfence.protocol.stream_affinity import order_offsets
from epochfence.testing.checker import check_history
from epochfence.testing.checker.stream_order import order_batches

Edit = Callable[[History], None]
EDITS: list[tuple[str, str, Edit]] = []
FOLLOWER_COMMIT_TEXT = "was told that epoch"


def breaks_promise(promise: str, expected_text: str) -> Callable[[Edit], Edit]:
    def register_edit(edit: Edit) -> Edit:
        EDITS.append((promise, expected_text, edit))
        return edit

    return register_edit


def get_last_epoch(history: History) -> Json:
    record: Json = get_event(history, SERVICE, "log", "EpochRecord", -1)["body"]
    return record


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


@breaks_promise("P1", FOLLOWER_COMMIT_TEXT)
def change_update_checksum_of_follower_commit(history: History) -> None:
    command = get_event(history, FOLLOWER, "command", "Promote", -1)["body"]
    command["value"]["update_checksums"][-1] = WRONG_CHECKSUM


@breaks_promise("P1", FOLLOWER_COMMIT_TEXT)
def change_state_checksum_of_follower_commit(history: History) -> None:
    command = get_event(history, FOLLOWER, "command", "Promote", -1)["body"]
    command["value"]["checksums"][-1] = WRONG_CHECKSUM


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
    append_event(history.get_events(SERVICE, -1), "log", {"type": "TermRecord", "term": [9, 9]})
    append_epoch(history, term=[9, 9], base_commit=get_last_epoch(history)["base_commit"])


@breaks_promise("P7", "did not sync stripe")
def skip_stripe(history: History) -> None:
    request_id = get_event(history, LEADER, "command", "Apply")["body"]["request_id"]
    for command in history.find_objects(
        lambda o: "stripe" in o and o.get("request_id") == request_id
    ):
        command["stripe"] = None


@breaks_promise("P7", "did not sync stripe")
def store_stripe_of_other_code(history: History) -> None:
    for command in history.find_objects(lambda item: item.get("type") == "Apply"):
        command["stripe"]["data_count"] = 2


@breaks_promise("P7", "two parities on 3 holders")
def store_rows_on_too_few_holders(history: History) -> None:
    append_epoch(history, holders=[0, 1, 2], data_count=2)


@breaks_promise("P7", "several holders in domain a")
def store_rows_within_one_domain(history: History) -> None:
    domains = {"a/1": [0], "a/2": [1], "b/1": [2]}
    append_epoch(history, holders=[0, 1, 2, 3], data_count=2, failure_domains=domains)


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


@breaks_promise("P8", "with the list_digest of other batches")
def acknowledge_further_batches(history: History) -> None:
    get_event(history, LEADER, "sent", "Acknowledge")["body"]["acknowledgement"]["list_digest"] = 1


@breaks_promise("P8", "name different batches")
def announce_other_batch(history: History) -> None:
    body = get_event(history, LEADER, "saved", None)["body"]
    if "batch_runs" in body:
        body["batch_runs"][0][1] = 0
    else:
        body["batch_indexes"]["0"] = 0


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


@breaks_promise("P1", "before it had applied and synced it")
def acknowledge_before_own_sync(history):
    applied = get_event(history, LEADER, "reply", "Applied")
    move_event(
        history.get_events(LEADER), applied, get_event(history, LEADER, "sent", "Acknowledge")
    )


@breaks_promise("P1", "synced it after the group's acknowledgement")
def acknowledge_before_sync_of_other_rank(history):
    sent = get_event(history, LEADER, "sent", "Acknowledge")
    get_event(history, FOLLOWER, "reply", "Applied")["time"] = sent["time"] + 1e-4


@breaks_promise("P1", "logged as saved before group 0")
def log_commit_before_acknowledgement(history):
    sent = get_event(history, LEADER, "sent", "Acknowledge")
    step = sent["body"]["acknowledgement"]["value"]["step"]
    get_event(history, SERVICE, "log", "CommitRecord", step)["time"] = sent["time"] - 1e-4


@breaks_promise("P1", "applied the update of attempt 1")
def apply_update_of_other_attempt(history):
    get_event(history, FOLLOWER, "command", "Reduce")["body"]["attempt"] = 1


@breaks_promise("P1", "before it held the update")
def apply_cancelled_update(history):
    events, reduced = history.get_events(FOLLOWER), get_event(history, FOLLOWER, "reply", "Reduced")
    cancel = reduced | {"kind": "command", "body": {"type": "CancelReduce"}}
    events.insert(events.index(reduced), cancel)


@breaks_promise("P2", "without a gradient computed on step")
def compute_on_stale_state(history):
    for prefix in (LEADER, FOLLOWER):
        events, apply = history.get_events(prefix), get_event(history, prefix, "command", "Apply")
        compute = select_events(events[events.index(apply) :], "command", "Compute")[0]
        events.remove(compute)
        events.insert(events.index(apply), compute)


@breaks_promise("P2", "did not verify the state")
def save_gradient_of_corrupt_state(history):
    request_id = get_event(history, FOLLOWER, "command", "Compute")["body"]["request_id"]
    verified = {"type": "StateVerified", "request_id": request_id, "is_intact": False}
    append_event(history.get_events(FOLLOWER), "reply", verified)


@breaks_promise("P2", "did not verify the state")
def skip_verification(history):
    """Version 0.2.0, whose header names no protocol, verified only on request."""
    if "protocol" not in history.get_events(FOLLOWER)[0]:
        for command in history.find_objects(lambda item: item.get("type") == "Compute"):
            command["verifies_state"] = True
    events = history.get_events(FOLLOWER)
    for event in select_events(events, "reply", "StateVerified"):
        events.remove(event)


@breaks_promise("P3", "which was acknowledged to term")
def log_commit_in_old_term(history):
    commit = select_events(history.get_events(SERVICE, -1), "log", "CommitRecord")[-1]
    history.get_events(SERVICE).append(commit)


@breaks_promise("P3", "logged term")
def lower_term(history):
    events = history.get_events(SERVICE, -1)
    events += [
        get_event(history, SERVICE, "log", "TermRecord", 0),
        select_events(events, "log", "TermRecord")[-1],
    ]


@breaks_promise("P3", "in old term")
def log_epoch_of_newer_term(history):
    append_epoch(history, term=[9, 9], number=50)


@breaks_promise("P3", "belong to jobs")
def continue_as_other_job(history):
    append_epoch(history, job=get_last_epoch(history)["job"] | {"job_id": "other"}, number=50)


@breaks_promise("P4", "no record ends transfer forgotten")
def forget_transfer_in_service_restart(history):
    fields = {"transfer_id": "forgotten", "epoch": get_last_epoch(history)["number"]}
    opened = get_event(history, SERVICE, "log", "TransferRecord", 0)["body"]
    append_event(history.get_events(SERVICE), "log", opened | fields)
    append_event(history.get_events(LEARNER, -1), "command", {"type": "Heal", **fields}, delay=5)
    append_epoch(history, number=73)


@breaks_promise("P6", "removed group 2 without a recorded fault")
def remove_group_without_fault(history):
    """The removed processes outlive the job, and the fault hits another group."""
    fault_events = history.files["chaos"]
    select_events(fault_events, "fault")[0]["body"]["targets"] = [1]
    for event in select_events(fault_events, "exit"):
        if event["body"]["group"] == 2:
            event["time"] = fault_events[-1]["time"] + 10


@breaks_promise("P6", "removed group 2 without a recorded fault")
def remove_one_group_after_refused_rollbacks(history):
    remove_group_without_fault(history)
    events = history.get_events(SERVICE)
    command = {"type": "RollBackJob", "job_id": "other", "step": 0}
    for event in select_events(events, "log", "EpochRecord"):
        events.insert(events.index(event), event | {"kind": "received", "body": command})


@breaks_promise("P7", "not every holder finished writing rank 1")
def name_unfinished_checkpoint(history):
    events = history.get_events(FOLLOWER)
    for event in select_events(events, "reply", "CheckpointWritten"):
        events.remove(event)


@breaks_promise("P7", "not a saved state")
def name_checkpoint_of_other_state(history):
    commit = get_event(history, SERVICE, "log", "CommitRecord")["body"]
    commit["checkpoint"]["checksums"][0] = WRONG_CHECKSUM


@breaks_promise("P7", "did not sync stripe")
def acknowledge_failed_write(history):
    get_event(history, FOLLOWER, "reply", "Applied")["body"]["is_stored"] = False


@breaks_promise("P8", "without a finished, finite gradient")
def reduce_unfinished_gradient(history):
    history.get_events(FOLLOWER).remove(get_event(history, FOLLOWER, "reply", "Computed"))


@breaks_promise("P8", "without a finished, finite gradient")
def reduce_non_finite_gradient(history):
    get_event(history, FOLLOWER, "reply", "Computed")["body"]["is_finite"] = False


def test_adopted_update_needs_every_contribution(history, tmp_path):
    commit = get_event(history, SERVICE, "log", "CommitRecord", -1)["body"]
    for epoch in history.find_objects(lambda item: item.get("number") == commit["epoch"]):
        epoch["carried"] = {"value": commit["value"]}
    assert check_history(history.write_files(tmp_path)).verdict == "passed"
    for event in select_events(history.get_events(FOLLOWER), "command", "Reduce"):
        event["body"]["is_contributor"] &= event["body"]["step"] != commit["value"]["step"]
    violations = check_history(history.write_files(tmp_path)).violations
    assert any("rank 1 of group 0 never contributed" in violation.text for violation in violations)


def test_unknown_tags_and_fields_are_ignored(history, tmp_path):
    for message in history.find_objects(lambda item: "type" in item):
        message["added_field"] = 1
    append_event(history.get_events(LEADER), "received", {"type": "AddedMessage"})
    append_event(history.get_events(SERVICE), "added_kind", {})
    assert check_history(history.write_files(tmp_path)).verdict == "passed"


@pytest.mark.parametrize(("promise", "text", "edit"), EDITS, ids=[e[2].__name__ for e in EDITS])
def test_edit_violates_exactly_one_promise(
    history: History, tmp_path: Path, promise: str, text: str, edit: Edit
) -> None:
    if text == FOLLOWER_COMMIT_TEXT:
        command = get_event(history, FOLLOWER, "command", "Promote", -1)["body"]
        # Older versions send a follower the checksums of both ranks.
        if len([*filter(None, command["value"]["checksums"])]) == 2:
            text = f"step {command['value']['step']} was saved with different results"
    edit(history)
    violations = check_history(history.write_files(tmp_path)).violations
    assert {violation.promise for violation in violations} == {promise}, violations
    assert any(text in violation.text for violation in violations), violations


def test_recorded_history_passes_and_is_summarized(recorded_directory: Path) -> None:
    report = check_history(recorded_directory)
    assert (report.violations, report.missing_evidence, report.verdict) == ([], [], "passed")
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


@pytest.mark.parametrize(
    "line", ["garbage", '{"time": 1, "kind": "command", "body": {}}', '{"time": 1, "format": 99}']
)
def test_invalid_line_is_an_error(history: History, tmp_path: Path, line: str) -> None:
    path = history.write_files(tmp_path) / f"{history.get_names(LEADER)[0]}.jsonl"
    path.write_text(f"{line}\n{path.read_text()}")
    with pytest.raises(ConfigurationError, match=f"line 1 of .*{LEADER}"):
        check_history(tmp_path)


def test_empty_directory_is_an_error(tmp_path: Path) -> None:
    with pytest.raises(ConfigurationError, match="no member files"):
        check_history(tmp_path)


def test_command_exit_codes(history: History, recorded_directory: Path, tmp_path: Path) -> None:
    def run_check(*arguments: object) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-m", "epochfence", "check", *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True)

    passed, empty = run_check(recorded_directory), run_check(tmp_path)
    assert (passed.returncode, "PASSED" in passed.stdout) == (0, True)
    assert (empty.returncode, "no member files" in empty.stderr) == (2, True)
    (history.write_files(tmp_path) / "chaos.jsonl").unlink()
    inconclusive = run_check(tmp_path)
    assert (inconclusive.returncode, "INCONCLUSIVE" in inconclusive.stdout) == (1, True)
    crash_survivor(history)
    failed = run_check(history.write_files(tmp_path), "--json")
    assert failed.returncode == 1
    assert [violation["promise"] for violation in json.loads(failed.stdout)["violations"]] == ["P6"]


@pytest.mark.parametrize("stream_count", [1, 2, 7, 12, 16, 57, 89])
def test_checker_orders_streams_like_the_service(stream_count):
    for count, first in itertools.product(range(1, 40), range(stream_count + 1)):
        expected = [first + offset for offset in order_offsets(stream_count, count, first)]
        assert order_batches(list(range(first, first + count)), stream_count) == expected
