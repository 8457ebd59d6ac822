"""`serve --standby` on real processes."""

import shutil
import time
from contextlib import ExitStack

import pytest
from jobs.job import Job
from jobs.support import wait_for_result
from jobs.trainer import Trainer
from member.test_two_services import Proxy

from epochfence.group import dialer
from epochfence.protocol.service_messages import Recover
from epochfence.transport.client import fetch_status, send_command

OBSERVATION_SECONDS = 4.0
"""Longer than any standby delays a takeover for which it has the votes."""


class PartitionedTrainer(Trainer):
    blocked_port = 0

    def run(self):
        connect_async = dialer.connect_async

        async def connect_unless_blocked(address, *arguments):
            if address.port == self.blocked_port:
                raise TimeoutError
            return await connect_async(address, *arguments)

        dialer.connect_async = connect_unless_blocked
        super().run()


def start_job(job):
    job.start_all()
    job.wait_until(lambda status: len(status.standbys) == len(job.standbys) and status.term)
    return job.wait_for_groups(job.all_groups)


def wait_for_takeover(job, before):
    return job.wait_until(lambda status: status.term > before.term and status.counters["commits"])


def wait_for_reason(job, node, text):
    def has_reason():
        status = job.get_service_status(node)
        return status and text in (status.stall_reason or "")

    wait_for_result(has_reason, f"{text!r} in the status of {node.name}")


def count_takeovers(job):
    logs = (node.read_log() for node in job.services if node.process)
    return sum(log.count("taking over with term") for log in logs)


@pytest.mark.parametrize("fault", [Job.kill, Job.pause])
def test_job_outlives_the_machine_of_its_service(tmp_path, fault):
    with Job(tmp_path, group_size=2, standby_count=2) as job:
        before = start_job(job)
        fault(job, job.services[0])
        job.kill(*job.get_members(0))
        wait_for_takeover(job, before)
        job.wait_for_groups([1, 2])
        job.restart(*job.get_members(0), wipe=True)
        assert job.wait_for_groups(job.all_groups).job_id == before.job_id


def test_standby_needs_only_the_address_of_the_service(tmp_path):
    options = {"min_replicas": 1, "service_options": {"contributors": 2}}
    with Job(tmp_path, group_size=2, standby_count=1, **options) as job:
        service, standby = job.services
        job_options = ("--groups", "--min-replicas", "--contributors")
        standby.command = [word for word in standby.command if not word.startswith(job_options)]
        for node in (standby, *job.get_all_members()):
            node.environment["EPOCHFENCE_QUORUM"] = str(service.address)
        before = start_job(job)
        time.sleep(OBSERVATION_SECONDS)
        assert not count_takeovers(job)
        job.kill(service)
        after = wait_for_takeover(job, before)
        assert (after.epoch, after.group_count, after.min_replicas) == (before.epoch, 3, 1)

        leader = job.get_members(1)[0]  # Its rank 1 has learned where to ask for the next one.
        leader.environment["EPOCHFENCE_QUORUM"] = str(standby.address)
        job.restart(leader)
        job.wait_until(lambda status: status.epoch > after.epoch + 1)
        job.wait_for_groups(job.all_groups)
        assert job.wait_for_more_steps(8).contributor_count == 2


def test_fenced_service_becomes_a_standby_and_takes_over_again(tmp_path):
    with Job(tmp_path, standby_count=1) as job:
        service, standby = job.services
        before = start_job(job)
        job.pause(service)
        after = wait_for_takeover(job, before)
        job.resume(service)
        wait_for_reason(job, service, "is a standby")
        wait_for_result(lambda: fetch_status([service.address]).term == after.term, "a referral")
        job.kill(standby)
        assert wait_for_takeover(job, after).epoch == before.epoch


def test_partition_between_standbys_causes_no_fork_and_no_duel(tmp_path):
    """Each standby reaches a majority, group 1 reaches both, and neither reaches the other."""
    with ExitStack() as stack, Job(tmp_path, standby_count=2) as job:
        service, first, second = job.services
        closed_port = stack.enter_context(Proxy(service.address)).server_address[1]
        for standby in job.standbys:
            standby.environment["EPOCHFENCE_QUORUM"] = f"127.0.0.1:{closed_port}"
        for group, reached in enumerate(([first], [first, second], [second])):
            addresses = ",".join(str(node.address) for node in (service, *reached))
            job.get_members(group)[0].environment["EPOCHFENCE_QUORUM"] = addresses
        job.start_all()
        before = job.wait_for_groups(job.all_groups)
        job.record_event("fault", {"name": "partition", "targets": [0, 2]})
        job.kill(service)
        wait_for_takeover(job, before)
        settled, takeover_count = job.wait_for_more_steps(), count_takeovers(job)
        time.sleep(2 * OBSERVATION_SECONDS)
        last = job.wait_for_more_steps()
        assert (last.term, last.epoch) == (settled.term, settled.epoch)
        assert last.groups in ((0, 1), (1, 2)) and count_takeovers(job) == takeover_count
        assert [job.get_service_status(n).stall_kind for n in job.standbys].count("standby") == 1


def test_old_disk_completes_no_proof_of_a_standby(tmp_path):
    """Neither group 0 nor group 2 remembers the last epoch, and only group 1 has its steps."""
    with Job(tmp_path, standby_count=1) as job:
        service, standby = job.services
        start_job(job)
        (restored,) = job.get_members(0)
        job.kill(*job.get_all_members())
        shutil.copytree(restored.data_directory, tmp_path / "copy")
        job.start(*job.get_all_members())
        job.wait_until(lambda status: status.epoch > 1)
        job.wait_for_groups(job.all_groups)
        job.remove_group(2)
        before = job.wait_for_more_steps()
        job.kill(*job.nodes)
        job.wipe(restored, standby)
        shutil.copytree(tmp_path / "copy", restored.data_directory)

        takeover_count = count_takeovers(job)
        job.start(standby, *job.get_members(0, 2))
        wait_for_reason(job, standby, "epochfence recover --take-over")
        time.sleep(OBSERVATION_SECONDS)
        assert count_takeovers(job) == takeover_count and not service.is_running
        job.start(*job.get_members(1))
        wait_for_reason(job, standby, "for the service with that log")
        assert send_command([standby.address], job.token, Recover(take_over=True)).is_successful
        job.force_stall("for the service with that log")
        # The first commit may repeat the last saved step, if only the lost service logged it.
        after = wait_for_takeover(job, before)
        assert after.saved_step >= before.saved_step and after.epoch > before.epoch
        job.wait_for_step(before.saved_step + 1)


def test_standby_never_creates_a_job(tmp_path):
    with Job(tmp_path, standby_count=1) as job:
        service, standby = job.services
        job.start(standby, *job.get_all_members())
        wait_for_reason(job, standby, "a standby never creates one")
        time.sleep(OBSERVATION_SECONDS)
        for command in (Recover(take_over=True), Recover(force=True)):
            assert not send_command([standby.address], "", command).is_successful
        assert not count_takeovers(job)
        job.start(service)
        job.wait_for_groups(job.all_groups)


def test_group_that_reaches_only_a_standby_trains_and_votes(tmp_path):
    with Job(tmp_path, group_size=2, standby_count=1) as job:
        service, nodes = job.services[0], job.get_members(2)
        before = start_job(job)
        job.remove_group(2)
        job.set_trainer(*nodes, trainer=PartitionedTrainer, blocked_port=service.address.port)
        job.start(*nodes)
        assert job.wait_for_groups(job.all_groups).term == before.term
        job.kill(service, *job.get_members(0))
        wait_for_takeover(job, before)
        job.wait_for_groups([1, 2])


def test_job_trains_although_neither_service_reaches_enough_groups(tmp_path):
    with Job(tmp_path, group_count=2, min_replicas=2, standby_count=1) as job:
        for node, service in zip(job.get_all_members(), job.services, strict=True):
            job.set_trainer(node, trainer=PartitionedTrainer, blocked_port=service.address.port)
        before = start_job(job)
        time.sleep(2 * OBSERVATION_SECONDS)
        after = job.wait_for_more_steps()
        assert (after.term, after.epoch) == (before.term, before.epoch)
