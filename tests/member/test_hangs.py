"""A group that sends heartbeats but makes no progress is removed, wherever it hangs."""

import os
import sys

import pytest
from jobs.trainer import Trainer, get_flag_path

from epochfence.protocol.service_messages import Drain
from epochfence.storage import files
from epochfence.transport.client import send_command

SERVICE_OPTIONS = {"progress_timeout": 1}


class HangingTrainer(Trainer):
    hangs_in_apply = False
    """Whether the group that makes groups 0 and 1 block in the next step hangs in this one."""

    def create_replica(self):
        sync_data = files.sync_data

        def block_and_sync(descriptor):
            file_name = os.path.basename(os.readlink(f"/proc/self/fd/{descriptor}"))
            for name in ("progress", "stripe"):
                if name in file_name:
                    self.block_on_flag(name, 0)
            sync_data(descriptor)

        files.sync_data = block_and_sync
        return super().create_replica(compute_summand=self.compute_summand)

    def compute_summand(self, gradients):
        self.block_on_flag("summand", 0)
        return 0.0

    def compute_gradients(self, step):
        if not step.is_warmup and self.consume_flag("block_next_step"):
            # No group can start the next step before this one has submitted its gradient.
            if self.hangs_in_apply:
                get_flag_path(self.directory, "apply", self.group, 0).touch()
            for group in (0, 1):
                get_flag_path(self.directory, f"step-{step.index + 1}", group, 0).touch()
        self.block_on_flag(f"step-{step.index}", step.index)
        return super().compute_gradients(step)


def wait_for_removal(job, group: int) -> None:
    job.wait_until(
        lambda status: "made no progress" in status.group_details[group].detail,
        description=f"the removal of group {group}",
    )


@pytest.mark.parametrize("location", ["summand", "progress", "stripe"])
def test_group_that_hangs_after_the_all_reduce_stays_removed_until_it_recovers(start_job, location):
    """It hangs in `compute_summand`, or in the sync of its acknowledgement or of its stripe."""
    job = start_job(HangingTrainer, service_options=SERVICE_OPTIONS)
    (node,) = job.get_members(2)
    expected_count = job.require_status().group_details[2].failure_count + 1
    job.block_trainer(location, node)
    wait_for_removal(job, 2)
    job.wait_for_groups([0, 1])
    failure_count = job.wait_for_more_steps(30).group_details[2].failure_count
    job.clear_flag(location, node)
    job.wait_for_groups(job.all_groups)
    assert failure_count == expected_count


def test_hung_majority_is_removed_if_the_other_groups_meet_the_minimum(start_job):
    job = start_job(HangingTrainer, min_replicas=1, service_options=SERVICE_OPTIONS)
    job.set_flag("block_next_step", *job.get_members(2))
    step = job.wait_for_event("blocked", group=0).index
    job.wait_for_groups([2])
    job.clear_flag(f"step-{step}", *job.get_members(0, 1))
    job.wait_for_groups(job.all_groups)


def test_acknowledged_groups_count_as_waiting_while_they_run_user_code(start_job):
    job = start_job(HangingTrainer, hangs_in_apply=True, service_options=SERVICE_OPTIONS)
    job.set_flag("block_next_step", *job.get_members(2))
    step = job.wait_for_event("blocked", group=2).index
    wait_for_removal(job, 2)
    job.clear_flag(f"step-{step + 1}", *job.get_members(0, 1))
    job.wait_for_groups([0, 1])


def test_hang_of_every_group_in_compute_summand_is_detected(start_job):
    script = (
        "from epochfence import cli; from epochfence.quorum.failures import hangs; "
        "hangs.JOB_HANG_SECONDS = hangs.JOB_HANG_MARGIN_SECONDS = 3; cli.main()"
    )
    job = start_job(
        HangingTrainer,
        group_count=1,
        service_command=(sys.executable, "-c", script, "serve"),
        service_options=SERVICE_OPTIONS,
    )
    job.block_trainer("summand", *job.get_members(0))
    wait_for_removal(job, 0)
    job.clear_flag("summand", *job.get_members(0))
    job.wait_for_more_steps()


class CleaningTrainer(HangingTrainer):
    def compute_gradients(self, step):
        self.block_on_flag("hang", step.index)
        return super().compute_gradients(step)

    def train(self):
        try:
            super().train()
        finally:
            self.block_on_flag("cleanup", 0)


def test_cleanup_of_a_drained_group_is_no_hang(start_job):
    """Group 3 hangs after the cleanup of group 2 has begun, so it reaches each limit later."""
    job = start_job(CleaningTrainer, group_count=4, min_replicas=2, service_options=SERVICE_OPTIONS)
    job.set_flag("cleanup", *job.get_members(2))
    assert send_command(job.addresses, job.token, Drain(2), timeout=60).is_successful
    job.wait_for_event("blocked", group=2)
    job.block_trainer("hang", *job.get_members(3))
    assert send_command(job.addresses, job.token, Drain(3, force=True), timeout=60).is_successful
    job.wait_until(lambda status: status.group_details[3].state == "hung", description="the hang")
    assert job.wait_for_more_steps(10).group_details[2].state == "draining"
