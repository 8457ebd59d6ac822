"""The incident history of real jobs, checked against the commit times that members saw."""

import json
import shutil
import statistics
import time
from datetime import datetime
from itertools import pairwise

import pytest
from jobs.support import iter_free_ports
from monitoring.monitored_job import (
    EPOCHFENCE,
    MEMBER_COMMAND,
    parse_metrics,
    run_command,
    send_request,
    wait_until,
)


def fetch_incidents(job, *options, **fields):
    result = run_command(job, "incidents", "--json", *options)
    assert result.returncode == 0, result.stderr
    return [entry for entry in json.loads(result.stdout) if fields.items() <= entry.items()]


def check_seconds_lost(job, incidents):
    """Compare the incidents of one gap with the longest interval that group 0 saw near it."""
    step = incidents[0]["step"]
    job.wait_for_event("saved", group=0, rank=0, index=step + 5)
    times = {event.index: event.time for event in job.get_events("saved", group=0, rank=0)}
    intervals = {index: times[index] - times[previous] for previous, index in pairwise(times)}
    gap_seconds = max(intervals.get(index, 0) for index in range(step - 1, step + 4))
    expected = gap_seconds - statistics.median(intervals.values())
    assert not any(incident["is_ongoing"] for incident in incidents)
    assert sum(i["seconds_lost"] for i in incidents) == pytest.approx(expected, abs=0.25)


def test_faults_name_their_rank_and_host_and_survive_a_restart(start_job):
    address = f"127.0.0.1:{next(iter_free_ports())}"
    job = start_job(group_size=2, service_options={"http": address})
    killed, frozen = job.get_members(1)[1], job.get_members(2)[1]
    for _ in range(2):
        job.kill(killed)
        job.wait_for_groups([0, 2])
        job.start(killed)
        job.wait_for_groups(job.all_groups)
    job.wait_for_more_steps(10)
    paused_at = time.time()
    job.pause(frozen)
    job.wait_for_groups([0, 1])
    faults = fetch_incidents(job, kind="fault")
    expected = [(node.group, 1, node.address.host) for node in (killed, killed, frozen)]
    assert [(fault["group"], fault["rank"], fault["host"]) for fault in faults] == expected
    assert paused_at < datetime.fromisoformat(faults[2]["time"]).timestamp() < time.time()
    check_seconds_lost(job, faults[2:])
    since = f"--since={datetime.fromtimestamp(paused_at).astimezone().isoformat()}"
    assert fetch_incidents(job, since, kind="fault") == faults[2:]
    assert fetch_incidents(job, "--until=1h") == []
    ranking = [(entry["host"], entry["fault_count"]) for entry in fetch_incidents(job, "--hosts")]
    assert ranking == [(killed.address.host, 2), (frozen.address.host, 1)]
    assert "has a silent rank 1" in run_command(job, "incidents").stdout

    stored = f"--data-dir={job.services[0].data_directory}"
    wait_until(lambda: fetch_incidents(job, stored, kind="fault") == faults)
    job.restart(job.services[0])
    job.wait_for_groups([0, 1])
    assert fetch_incidents(job, kind="fault") == faults
    metrics = parse_metrics(send_request(f"http://{address}/metrics")[2])
    assert metrics["epochfence_incidents_total fault"] == 3
    assert metrics["epochfence_incidents_total heal"] == 2
    expected_seconds = sum(fault["seconds_lost"] for fault in faults)
    assert metrics["epochfence_lost_seconds_total fault"] == pytest.approx(expected_seconds)
    assert 0 < metrics["epochfence_goodput_ratio"] < 1


def test_hang_is_one_fault_that_includes_the_wait(start_job):
    job = start_job()
    job.wait_for_more_steps(10)
    job.block_trainer("compute", *job.get_members(2))
    job.wait_for_groups([0, 1])
    (fault,) = fetch_incidents(job, group=2)
    assert fault["kind"] == "fault"
    check_seconds_lost(job, [fault])


@pytest.mark.parametrize("outage", ["restart", "empty_disk", "pause", "failover"])
def test_service_outage_is_a_stall(start_job, outage):
    job = start_job(standby_count=int(outage == "failover"))
    job.remove_group(2)
    stored = f"--data-dir={job.services[-1].data_directory}"
    step = job.wait_for_more_steps(40).saved_step
    (fault,) = wait_until(lambda: fetch_incidents(job, stored, kind="fault", is_ongoing=False))
    (job.pause if outage == "pause" else job.kill)(job.services[0])
    step = max(event.index for event in job.get_events("saved", group=0))
    if outage == "empty_disk":
        job.wipe(job.services[0])
    if outage != "failover":
        time.sleep(2)
        (job.resume if outage == "pause" else job.start)(job.services[0])
    job.wait_for_step(step + 10)
    assert fetch_incidents(job, kind="fault") == ([] if outage == "empty_disk" else [fault])
    (stall,) = fetch_incidents(job, kind="stall")
    assert "quorum service" in stall["cause"]
    check_seconds_lost(job, [stall | {"step": step}])


def test_stall_across_a_service_restart_is_charged_once(start_job):
    job = start_job(group_count=2)
    step = job.wait_for_more_steps(10).saved_step
    (member,) = job.get_members(1)
    job.kill(member)
    (stall,) = wait_until(lambda: fetch_incidents(job, kind="stall", is_ongoing=True))
    assert (stall["group"], stall["host"]) == (1, member.address.host)
    job.restart(job.services[0])
    job.start(member)
    job.wait_for_step(max(step, stall["step"]) + 10)
    check_seconds_lost(job, fetch_incidents(job))


def test_time_between_runs_is_no_incident(create_job):
    job = create_job(final_step=40)
    job.start_all()
    job.wait_for_success()
    job.restart(job.services[0])
    assert {group.state for group in job.require_status().group_details} == {"finished"}
    assert run_command(job, "status").stdout.startswith("FINISHED")
    job.set_trainer(*job.get_all_members(), final_step=60)
    job.start_all()
    job.wait_for_success()
    assert fetch_incidents(job) == []


def test_run_that_is_stopped_by_sigterm_resumes_without_a_loss(job):
    command = [
        *EPOCHFENCE, "run", "--groups=3", f"--data-dir={job.directory}/data",
        f"--http=127.0.0.1:{job.http_port}", "--", *MEMBER_COMMAND, "weights", "1",
    ]  # fmt: skip
    for _ in range(2):
        launcher = job.start_process("run", command)
        job.wait_for_status(lambda status: status["counters"]["commits"] > 10)
        launcher.terminate()
        launcher.wait()
    arguments = ["incidents", "--json", f"--data-dir={job.directory}/data"]
    assert job.start_process("incidents", [*EPOCHFENCE, *arguments]).wait() == 0
    kinds = {incident["kind"] for incident in json.loads(job.read_lines("incidents.out")[0])}
    assert kinds.isdisjoint({"fault", "stall"})


def test_deleted_file_is_rewritten_with_a_resize(start_job):
    job = start_job()
    assert run_command(job, "resize", "--groups=3", "--min-replicas=3").returncode == 0
    directory = job.services[0].data_directory
    wait_until(lambda: (directory / "incidents.log").unlink() is None)
    wait_until((directory / "incidents.log").exists)
    (resize,) = fetch_incidents(job, f"--data-dir={directory}", kind="resize")
    assert "min_replicas=3" in resize["cause"]


def test_old_service_disk_does_not_charge_an_earlier_outage_again(start_job, tmp_path):
    job = start_job()
    service = job.services[0]
    job.wait_until(lambda status: status.incidents.training_seconds > 1)
    job.kill(service)
    shutil.copy(service.data_directory / "incidents.log", tmp_path)
    time.sleep(2)
    job.start(service)
    job.wait_until(lambda status: status.counters["commits"] > 30)
    job.kill(service)
    shutil.copy(tmp_path / "incidents.log", service.data_directory)
    job.start(service)
    job.wait_until(lambda status: status.counters["commits"] > 3)
    (stall,) = fetch_incidents(job, kind="stall")
    check_seconds_lost(job, [stall])


def test_drained_group_is_not_shown_as_failed_after_a_service_restart(start_job):
    job = start_job()
    assert run_command(job, "drain", "2", "--force").returncode == 0
    job.wait_for_success(job.get_members(2))
    assert job.wait_for_more_steps(10).group_details[2].state == "drained"
    job.restart(job.services[0])
    group = job.wait_for_groups([0, 1]).group_details[2]
    assert (group.state, group.host) == ("drained", job.get_members(2)[0].address.host)
    assert [incident["kind"] for incident in fetch_incidents(job, group=2)] == ["drain"]
    job.start(*job.get_members(2))
    job.wait_for_groups(job.all_groups)
    assert job.remove_group(2).group_details[2].state == "absent"


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (["--since=yesterday"], "--since='yesterday'"),
        (["--until=99999999999d"], "--until='99999999999d'"),
        (["--since=1h", "--until=2h"], "is later than"),
        (["--data-dir=absent"], "incidents.log"),
    ],
)
def test_invalid_option_is_named(create_job, options, expected_text):
    result = run_command(create_job(), "incidents", *options)
    assert result.returncode == 2 and expected_text in result.stderr
