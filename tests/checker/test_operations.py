"""Breaks each rule about resizes and rollbacks in a copy of a real history."""

import pytest
from checker.recorded_runs import (
    SERVICE,
    SERVICE_OPTIONS,
    WORKLOAD,
    WRONG_CHECKSUM,
    History,
    append_event,
    get_event,
    select_events,
    wait_for_more_steps,
)

from epochfence.protocol.service_messages import Resize, RollBackJob
from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster
from epochfence.transport.client import send_command


@pytest.fixture(scope="module")
def recorded_directory(tmp_path_factory):
    options = {**SERVICE_OPTIONS, "checkpoint_interval": 4, "retained_checkpoints": 64}
    directory = tmp_path_factory.mktemp("run")
    with Cluster(directory, group_count=3, workload=WORKLOAD, service_options=options) as cluster:
        cluster.start_all()
        cluster.wait_for_groups(range(3))
        status = cluster.wait_until(lambda status: status.retained_checkpoints[1:])
        step = status.retained_checkpoints[-1].step
        for command in (
            RollBackJob(status.job_id, step, (3 * step + 4, 3 * step + 9)),
            Resize(2, 1),
        ):
            wait_for_more_steps(cluster, 8)
            assert send_command(cluster.addresses, "", command, 60).is_successful
        wait_for_more_steps(cluster, 8)
        cluster.kill(*cluster.services)
    return cluster.history_directory


def get_rollback(history):
    return get_event(history, SERVICE, "received", "RollBackJob", 0)["body"]


def get_log_records(history, name):
    return [event["body"] for event in select_events(history.get_events(SERVICE), "log", name)]


def request_another_step(history):
    get_rollback(history)["step"] += 1


def request_another_minimum(history):
    get_event(history, SERVICE, "received", "Resize", 0)["body"]["min_replicas"] = 2


def request_fewer_skipped_batches(history):
    get_rollback(history)["skipped_batches"][1] -= 1


def request_more_skipped_batches(history):
    get_rollback(history)["skipped_batches"][1] += 1


def forget_the_skipped_batches(history):
    for schedule in history.find_objects(lambda item: "skipped" in item):
        del schedule["skipped"]


def remove_the_fork(history):
    for item in history.find_objects(lambda item: "fork" in item):
        del item["fork"]


def fork_at_another_step(history):
    for fork in history.find_objects(lambda item: "parent_epoch" in item):
        fork["step"] -= 1


def replace_checksum(history, commit_index):
    """Change one step after the fork in all records, of the parent or of the fork."""
    step = get_rollback(history)["step"] + 5
    values = [
        c["value"] for c in get_log_records(history, "CommitRecord") if c["value"]["step"] == step
    ]
    (checksum,) = values[commit_index]["checksums"]
    for item in history.find_objects(lambda item: item.get("checksums") == [checksum]):
        item["checksums"] = [WRONG_CHECKSUM]
    for item in history.find_objects(lambda item: item.get("checksum") == checksum):
        item["checksum"] = WRONG_CHECKSUM


def corrupt_an_abandoned_step(history):
    replace_checksum(history, 0)


def corrupt_a_repeated_step(history):
    replace_checksum(history, -1)


def revive_the_parent(history):
    epochs = get_log_records(history, "EpochRecord")
    parent, number = [e for e in epochs if not e["job"].get("fork")][-1], epochs[-1]["number"] + 1
    commit = [
        c for c in get_log_records(history, "CommitRecord") if c["epoch"] == parent["number"]
    ][-1]
    append_event(history.get_events(SERVICE), "log", {**parent, "number": number})
    append_event(history.get_events(SERVICE), "log", {**commit, "epoch": number})


def keep_a_removed_group(history):
    for job in history.find_objects(lambda item: item.get("group_count") == 2):
        job["group_count"] = 1


def test_recorded_history_passes(recorded_directory):
    report = check_history(recorded_directory)
    assert report.list_failures() == []
    assert report.counts["rollbacks"] == 1 and report.counts["abandoned_steps"] >= 8
    assert report.counts["recomputed_steps"] == report.saved_step + 1
    assert report.counts["outstanding_batches"] == 0


@pytest.mark.parametrize(
    ("edit", "promise", "text"),
    [
        (request_another_step, "P7", "without an operator's command"),
        (request_another_minimum, "P5", "min_replicas=1 without an operator's command"),
        (request_fewer_skipped_batches, "P8", "which no rollback named"),
        (request_more_skipped_batches, "P8", "but saved one"),
        (forget_the_skipped_batches, "P8", "skips 5 batches"),
        (remove_the_fork, "P1", "went back from saved step"),
        (fork_at_another_step, "P1", "does not start from that saved step"),
        (corrupt_an_abandoned_step, "P1", "differs from the state recomputed"),
        (corrupt_a_repeated_step, "P1", "differs from the state recomputed"),
        (revive_the_parent, "P3", "had abandoned"),
        (keep_a_removed_group, "P3", "outside its 1 groups"),
    ],
)
def test_edited_history_fails(recorded_directory, tmp_path, edit, promise, text):
    edit(history := History(recorded_directory))
    violations = check_history(history.write_files(tmp_path)).violations
    assert [v for v in violations if v.promise == promise and text in v.text], violations


def test_commands_in_a_missing_service_file_are_inconclusive(recorded_directory, tmp_path):
    history = History(recorded_directory)
    del history.files[history.get_names(SERVICE)[0]]
    report = check_history(history.write_files(tmp_path))
    assert report.verdict == "inconclusive", report.violations
