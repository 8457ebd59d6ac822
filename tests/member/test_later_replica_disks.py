"""Without a launcher, a process verifies its disk against its previous Replica's records."""

import shutil

import pytest
from jobs.trainer import Trainer


class StagedTrainer(Trainer):
    """Ends its first Replica on the flag "stop", and opens a second one."""

    def create_replica(self, **keywords):
        return super().create_replica(stage="training", **keywords)

    def run(self) -> None:
        directory = self.replica.settings.data_directory
        backup_path = self.directory / f"progress-{self.group}"
        with self.replica:
            for step in self.replica.iter_steps(self.final_step):
                if not backup_path.exists():
                    shutil.copyfile(directory / "progress", backup_path)
                if self.consume_flag("stop"):
                    self.replica.request_stop()
                self.replica.submit_gradients(self.compute_gradients(step))
        if self.has_flag("restore"):
            shutil.copyfile(backup_path, directory / "progress")
        self.record_event("closed", **self.describe_state())
        self.replica = self.create_replica()
        super().run()


@pytest.mark.parametrize("has_old_disk", [False, True])
def test_bare_majority_trains_a_second_replica_only_on_current_disks(start_job, has_old_disk):
    job = start_job(StagedTrainer, min_replicas=2)
    job.remove_group(2)
    if has_old_disk:
        job.set_flag("restore", *job.get_members(1))
    job.set_flag("stop", *job.get_members(0))
    closed_step = job.wait_for_event("closed").state_index
    if has_old_disk:
        assert job.wait_for_stall("unconfirmed_epoch").saved_step == closed_step
    else:
        job.wait_for_step(closed_step + 3)
