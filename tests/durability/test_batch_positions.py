"""The batch position of an export after a rollback, and of an older checkpoint."""

import pytest
from durability.test_exports import ResumedTrainer
from scenarios.runner import ScenarioRunner

from epochfence.checkpoint.export import export_from_disks, export_from_service
from epochfence.checkpoint.stopped_job import StoppedJob
from epochfence.protocol.schedule import BatchPosition
from epochfence.protocol.service_messages import RollBackJob
from epochfence.transport.client import send_command


@pytest.mark.parametrize("is_running", [True, False])
def test_continuing_job_inherits_the_skipped_batches(create_job, start_job, tmp_path, is_running):
    first, skipped, output = start_job(), (10**9, 10**9 + 30), tmp_path / "export"
    status = first.wait_until(lambda status: status.retained_checkpoints)
    command = RollBackJob(status.job_id, status.retained_checkpoints[0].step, skipped)
    assert send_command(first.addresses, first.token, command, 60).is_successful
    if is_running:
        export_from_service(first.addresses, first.token, output)
    first.kill(*first.nodes)
    if not is_running:
        export_from_disks([first.directory / "data"], output, allow_older=True)
    second = create_job(ResumedTrainer, export_path=str(output))
    second.start_all()
    assert second.wait_for_groups(second.all_groups).skipped_batches == (skipped,)


def test_checkpoint_before_two_epochs_has_its_batch_position():
    runner = ScenarioRunner(0)
    runner.run_script(
        """
        job group_count=5 min_replicas=3 checkpoint_interval=8
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4 13
        drop 0,1,2,3,4 A CheckpointWritten
        kill 4
        save-steps A 0,1,2,3
        kill 3
        save-steps A 0,1,2
        """
    )
    disk = runner.job.disks[0][0]
    epoch, commit = disk.membership.epoch, disk.progress.commit
    job = StoppedJob(epoch, epoch.schedule, commit.value, commit.checkpoint, {})
    info = job.create_export_info(job.checkpoint)
    assert 0 < info.step < epoch.schedule.first_step - 1
    assert info.batch_position == BatchPosition(5 * info.step)


def test_export_does_not_count_skipped_batches_as_consumed():
    runner = ScenarioRunner(0)
    runner.run_script(
        """
        job group_count=3 min_replicas=3 checkpoint_interval=8 retained_checkpoints=8
        start A,0,1,2
        save-steps A 0,1,2 10
        roll-back A 0 5:1005
        wait-result 'is complete'
        save-steps A 0,1,2 20
        """
    )
    disk = runner.job.disks[0][0]
    epoch, commit = disk.membership.epoch, disk.progress.commit
    job = StoppedJob(epoch, epoch.schedule, commit.value, commit.checkpoint, {})
    info = job.create_export_info(job.checkpoint)
    assert info.batch_count == 3 * info.step > 5
    assert info.batch_position == BatchPosition(3 * info.step + 1000, (), ((5, 1005),))
