"""A setting with no effect: each test changes one and observes it."""

import json
import re
import socket
import time
from dataclasses import fields
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import pytest
from jobs.job import TESTS_DIRECTORY
from jobs.support import iter_free_ports
from jobs.trainer import Trainer

from epochfence import RefusedError, Replica, StepRefusedError
from epochfence.member.settings import SettingKeywords
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import Address, JobRecord, Term
from epochfence.protocol.service_messages import Resize
from epochfence.quorum.epochs.resizing import find_growth_error
from epochfence.quorum.service import ServiceMachine
from epochfence.quorum.settings import QuorumSettings
from epochfence.transport import sockets
from epochfence.transport.client import fetch_status

PADDING_BYTES = 8 << 20
SETTING_TEST_FILES = (
    __file__,
    "member/test_compression.py",
    "member/test_inputs.py",
    "member/test_reproducible.py",
    "member/test_initial_state.py",
    "member/test_warmup_check.py",
    "launcher/test_interfaces.py",
    "launcher/test_other_jobs.py",
    "launcher/test_lost_machines.py",
    "scenarios/test_audit.py",
    "scenarios/test_fixed_batch.py",
    "scenarios/test_job_settings.py",
    "uploads/test_resume.py",
    "uploads/test_uploads.py",
    "aggregator/test_large_groups.py",
)
MEMBER_SETTINGS = SettingKeywords.__optional_keys__


def test_every_setting_is_in_the_name_of_a_test_and_member_settings_are_documented():
    source = "".join((TESTS_DIRECTORY / path).read_text() for path in SETTING_TEST_FILES)
    test_names = "\n".join(
        f"{name}_" for name in re.findall(r"^def (test_\w+)", source, re.MULTILINE)
    )
    for name in (*MEMBER_SETTINGS, *(field.name for field in fields(QuorumSettings))):
        assert f"_{name}_" in test_names
    reference = (TESTS_DIRECTORY.parent / "docs" / "python-api.md").read_text()
    section = reference.split("## Settings")[1].split("\n## ")[0]
    first_column = "".join(re.findall(r"^\|[^|]*", section, re.MULTILINE))
    assert set(re.findall(r"`(\w+)`", first_column)) == MEMBER_SETTINGS


# The service. A lower bound on a duration holds on a machine of any speed.


def test_retained_checkpoints_and_retention_interval(start_job):
    options = {"checkpoint_interval": 4, "retained_checkpoints": 2, "retention_interval": 0.01}
    job = start_job(service_options=options)
    job.wait_for_step(100)
    # The default interval would spread them over the job's age.
    status = job.wait_until(lambda s: s.retained_checkpoints[0].step > s.saved_step - 16)
    assert len(status.retained_checkpoints) == 2


def test_group_count_and_min_replicas(start_job):
    job = start_job(group_count=4, min_replicas=2)
    job.kill(*job.get_members(2, 3))
    assert job.wait_for_groups([0, 1]).group_count == 4
    job.kill(*job.get_members(1))
    assert "min_replicas=2" in job.wait_for_stall("below_minimum").stall_reason


def test_contributors(start_job):
    status = start_job(service_options={"contributors": 1}).wait_for_more_steps()
    assert status.batch_count == status.saved_step


def test_heartbeat_timeout(start_job):
    job = start_job(service_options={"heartbeat_timeout": 5})
    start_time = time.monotonic()
    job.pause(*job.get_members(2))
    assert "silent for more than 5 s" in job.wait_for_groups([0, 1]).group_details[2].detail
    assert time.monotonic() - start_time > 4


def test_progress_timeout(start_job):
    job = start_job(service_options={"progress_timeout": 2})
    start_time = time.monotonic()
    job.set_flag("compute", *job.get_members(2))
    assert "for 2 s" in job.wait_for_groups([0, 1], timeout=25).group_details[2].detail
    assert time.monotonic() - start_time > 2


class PartitionedTrainer(Trainer):
    """Its connections to `unreachable_host` go to a socket that never answers."""

    unreachable_host = ""

    def run(self):
        with socket.create_server(("127.0.0.1", 0)) as unresponsive:
            detour = Address(*unresponsive.getsockname())
            sockets.get_route = lambda to: detour if to.host == self.unreachable_host else to
            super().run()


def test_link_timeout(create_job):
    job = create_job(service_options={"link_timeout": 6})
    (first,), (last,) = job.get_members(0), job.get_members(2)
    job.set_trainer(first, trainer=PartitionedTrainer, unreachable_host=last.address.host)
    job.start_all()
    status = job.wait_until(lambda status: status.counters["removals"])
    assert max(epoch.age_seconds for epoch in status.recent_epochs) > 6
    assert "cannot all-reduce with group 0" in status.group_details[2].detail


def test_reconfiguration_hold(start_job):
    job = start_job(
        group_count=4,
        min_replicas=2,
        padding_bytes=PADDING_BYTES,
        service_options={"reconfiguration_hold": 3},
    )
    job.remove_group(3)
    job.start_slow_heal(3, 600)
    before = job.wait_until(lambda status: status.transfers)
    start_time = time.monotonic()
    job.terminate(*job.get_members(2))
    after = job.wait_for_groups([0, 1])
    assert time.monotonic() - start_time > 3 and after.saved_step > before.saved_step + 3
    assert after.counters["transfers_aborted"] == before.counters["transfers_aborted"] + 1


class SlowTrainer(Trainer):
    def compute_gradients(self, step):
        time.sleep(0.2)
        return super().compute_gradients(step)


def test_reconfiguration_hold_shorter_than_a_step_defers_nothing(start_job):
    job = start_job(
        SlowTrainer,
        group_count=4,
        min_replicas=2,
        padding_bytes=PADDING_BYTES,
        service_options={"reconfiguration_hold": 0.05},
    )
    job.wait_for_step(3)
    job.remove_group(3)
    job.start_slow_heal(3, 600)
    job.wait_until(lambda status: status.transfers)
    step_index = job.block_trainer("compute", *job.get_members(0))
    job.wait_for_step(step_index - 1)
    job.terminate(*job.get_members(2))
    job.wait_until(lambda status: status.group_details[2].state == "draining")
    job.clear_flag("compute", *job.get_members(0))
    assert job.wait_for_groups([0, 1]).recent_epochs[-1].first_step == step_index + 1


class PrefetchingTrainer(Trainer):
    def compute_gradients(self, step):
        batches = self.replica.predict_batch_indexes(step.index, 12)
        self.record_event("predicted", index=step.index, batches=batches)
        return super().compute_gradients(step)


@pytest.mark.parametrize(("lookahead", "is_prediction_kept"), [(2, False), (12, True)])
def test_batch_lookahead(start_job, lookahead, is_prediction_kept):
    job = start_job(PrefetchingTrainer, service_options={"batch_lookahead": lookahead})
    step_index = job.block_trainer("compute", *job.get_members(2))
    predicted = job.wait_for_event("predicted", group=0, index=step_index).batches
    job.wait_for_step(step_index - 1)  # The lookahead counts from the first unsaved step.
    job.remove_group(2)
    saved = [job.wait_for_event("saved", index=step_index + offset) for offset in range(12)]
    assert ([event.batch_indexes["0"] for event in saved] == predicted) is is_prediction_kept


@pytest.mark.parametrize(("interval", "has_checkpoints"), [(2, True), (None, False)])
def test_checkpoint_interval(create_job, interval, has_checkpoints):
    job = create_job(
        group_count=1, final_step=30, service_options={"checkpoint_interval": interval}
    )
    job.start_all()
    job.wait_for_success()
    # The end of a job writes one checkpoint with any interval.
    assert (job.require_status().counters["checkpoints"] > 1) is has_checkpoints


def test_listen_http_log_format_and_directories_of_the_service(start_job):
    http = Address("127.0.0.1", next(iter_free_ports()))
    job = start_job(group_count=1, service_options={"http": http, "log_format": "json"})
    with build_opener(ProxyHandler({})).open(f"http://{http}/metrics", timeout=60) as response:
        assert b"epochfence_" in response.read()
    log_lines = job.services[0].read_log().splitlines()
    assert f"listening on {job.addresses[0]}" in log_lines
    assert any(json.loads(line).get("epoch") == 1 for line in log_lines if line.startswith("{"))
    assert list(job.services[0].data_directory.iterdir())
    assert list(job.history_directory.glob("service-*.jsonl"))


# Members.


def test_token_and_token_file(create_job, tmp_path):
    path = tmp_path / "token"
    path.write_text("the-token-of-this-test\n")
    job = create_job(
        group_count=2, token="the-token-of-this-test", service_options={"token_file": path}
    )
    job.services[0].environment["EPOCHFENCE_TOKEN"] = ""
    job.get_members(1)[0].environment.update(EPOCHFENCE_TOKEN="", EPOCHFENCE_TOKEN_FILE=str(path))
    job.start_all()
    job.wait_for_groups([0, 1])
    with pytest.raises(RefusedError):
        fetch_status(job.addresses)


def test_quorum_lists_addresses_at_which_a_service_takes_over(start_job):
    job = start_job(service_count=2)
    before = job.require_status()
    job.kill(job.services[0])
    job.start(job.services[1])
    after = job.wait_for_step(before.saved_step + 20)
    assert (after.job_id, after.epoch) == (before.job_id, before.epoch)


def test_group_rank_group_size_data_dir_history_dir_advertise_host_and_port_range(create_job):
    job, port = create_job(group_count=2, group_size=2), next(iter_free_ports())
    node = job.get_members(1)[1]
    node.environment["EPOCHFENCE_PORT_RANGE"] = f"{port}-{port}"
    job.start_all()
    status = job.wait_for_groups([0, 1])
    assert (
        status.group_size == 2
        and status.group_details[1].host == job.get_members(1)[0].address.host
    )
    assert job.get_member_address(node) == Address(node.address.host, port)
    assert list(Path(node.environment["EPOCHFENCE_DATA_DIR"], "group-1", "rank-1").iterdir())
    assert list(job.history_directory.glob("group-1-rank-1-*.jsonl"))


def test_failure_domain_with_all_copies_is_reported(create_job):
    job = create_job(group_count=4)
    for node, domain in zip(job.get_all_members(), ("east", "east", "east", "west"), strict=True):
        node.environment["EPOCHFENCE_FAILURE_DOMAIN"] = domain
    job.start_all()
    job.wait_until(lambda s: any("east" in text and "all copies" in text for text in s.suggestions))


def test_start_id_of_another_start_is_refused(create_job):
    job = create_job(group_count=1, group_size=2)
    leader, rank = job.get_members(0)
    leader.environment["EPOCHFENCE_START_ID"] = "second"
    rank.environment["EPOCHFENCE_START_ID"] = "first"
    job.start(*job.services, leader)
    assert "has start_id='first', but the group's rank 0 has 'second'" in job.run_until_error(rank)
    rank.environment["EPOCHFENCE_START_ID"] = "second"
    job.start(rank)
    job.wait_for_step(2)


def test_heal_rate_limit(start_job):
    job = start_job(padding_bytes=PADDING_BYTES)
    job.remove_group(2)
    start_time = time.monotonic()
    job.start_slow_heal(2, 5.0)
    job.wait_for_groups(job.all_groups)
    assert time.monotonic() - start_time > 4


def test_batch_position(create_job):
    job = create_job(group_count=1, final_step=3, environment={"EPOCHFENCE_BATCH_POSITION": "9:4"})
    job.start_all()
    job.wait_for_success()
    assert job.get_saved_batches() == [4, 10, 11]


def test_stall_timeout(create_job, tmp_path):
    quorum = str(create_job().addresses[0])
    with Replica({}, print, quorum=quorum, group=0, data_dir=tmp_path, stall_timeout=1) as replica:
        start_time = time.monotonic()
        with pytest.raises(StepRefusedError, match=f"unreachable: {quorum}"):
            next(replica.iter_steps(1))
        assert time.monotonic() - start_time > 1


def test_command_group_count_of_a_fenced_service_limits_a_growth():
    machine = ServiceMachine(QuorumSettings(3, 2), [], 1, 0.0)
    machine._become_standby("fenced")
    info = ServiceInfo(Term(2, 2), "job", True, True, (), QuorumSettings(6, 4).get_copied_values())
    machine.handle_peer_answer(Address("peer", 1), info, 0.0)
    state = machine._role.create_state((), 0.0)
    state.adopt_size(JobRecord("job", 3, 2, ("layout",)))
    state.recovery.record_standby()
    assert "with --groups 3, it would start" in find_growth_error(state, Resize(6, 4))
