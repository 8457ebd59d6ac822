"""Which state becomes step 0, and whether a group that has only healed can serve its state."""

import os
import threading
import time

import numpy as np
from jobs.trainer import FLAG_POLL_SECONDS, Trainer

from epochfence.protocol.service_messages import Recover
from epochfence.transport.client import send_command

PADDING_BYTES = 4 << 20
COPY_SECONDS = 4


class SeededTrainer(Trainer):
    """Its state names the `TRAINER_SEED` of the process that created it."""

    final_step = 3
    padding_bytes = PADDING_BYTES

    def create_state(self):
        return {**super().create_state(), "seed": np.array(int(os.environ["TRAINER_SEED"]))}

    def describe_state(self):
        return {**super().describe_state(), "seed": int(self.state["seed"])}

    def record_installed_copy(self):
        while self.state["seed"] == int(os.environ["TRAINER_SEED"]):
            time.sleep(FLAG_POLL_SECONDS)
        self.record_event("installed")

    def train(self):
        threading.Thread(target=self.record_installed_copy, daemon=True).start()
        super().train()


def start_seeded_job(create_job, **keywords):
    """Give each group an initial state of its own, and throttle the heals of the last rank."""
    job = create_job(SeededTrainer, **keywords)
    for node in job.get_all_members():
        node.environment["TRAINER_SEED"] = str(node.group)
        if node.rank == job.group_size - 1:
            node.environment["EPOCHFENCE_HEAL_RATE_LIMIT"] = str(PADDING_BYTES / COPY_SECONDS)
    job.start_all()
    return job


def restart_source(job, group: int) -> None:
    nodes = job.get_members(group)
    job.kill(*nodes)
    job.wait_until(lambda status: status.group_details[group].state == "absent")
    del nodes[-1].environment["EPOCHFENCE_HEAL_RATE_LIMIT"]
    job.start(*nodes)


def check_one_initial_state(job) -> None:
    job.wait_for_success()
    events = job.get_events("finished")
    assert len(events) == len(job.get_all_members())
    assert len({(event.state_index, event.seed) for event in events}) == 1, events


def test_group_serves_its_initial_state_after_its_copy_of_another_is_abandoned(create_job):
    job = start_seeded_job(create_job, group_count=2)
    restart_source(job, 1 - job.wait_for_copy(0.01).group)
    check_one_initial_state(job)


def test_step_zero_does_not_mix_the_ranks_of_two_initial_states(create_job):
    job = start_seeded_job(create_job, group_count=2, group_size=2)
    learner = job.wait_for_event("installed", rank=0).group
    job.wait_for_copy(0.55)  # Rank 0 has reported its half.
    restart_source(job, 1 - learner)
    check_one_initial_state(job)


def lose_group_zero_during_its_copy(create_job):
    """Return a job whose groups 1 and 2 hold parts of group 0's state, and wait for that group."""
    job = start_seeded_job(create_job, group_count=3, group_size=2)
    status = job.wait_until(lambda status: len(status.transfers) == 2)
    assert {transfer.group for transfer in status.transfers} == {1, 2}
    for group in (1, 2):
        job.wait_for_event("installed", group=group, rank=0)
    job.wait_for_copy(0.55)
    job.kill(*job.get_members(0))
    status = job.wait_until(lambda status: "no two known states" in (status.stall_reason or ""))
    assert status.stall_reason.startswith("step 0 waits for the initial state of group 0")
    assert status.saved_step is None
    return job


def test_state_of_group_zero_becomes_step_zero_after_its_loss_during_the_copy(create_job):
    job = lose_group_zero_during_its_copy(create_job)
    job.start(*job.get_members(0))
    job.wait_for_success()
    assert {event.seed for event in job.get_events("finished")} == {0}


def test_groups_return_to_their_own_states_if_all_hold_parts_of_a_lost_one(create_job):
    job = lose_group_zero_during_its_copy(create_job)
    assert "checkpoint of group 0" in send_command(job.addresses, job.token, Recover()).risk
    assert send_command(job.addresses, job.token, Recover(True)).is_successful
    job.wait_for_success(job.get_members(1, 2))
    (seed,) = {event.seed for event in job.get_events("finished")}
    assert seed in (1, 2)


class LateBlockingTrainer(Trainer):
    def block_on_flag(self, name, step_index):
        if (name, step_index) != ("compute", 1):
            super().block_on_flag(name, step_index)


def test_learner_that_replayed_to_the_final_step_serves_a_late_group(create_job):
    job = create_job(LateBlockingTrainer, min_replicas=1, final_step=5, padding_bytes=PADDING_BYTES)
    first, replaying, waiting = job.get_all_members()
    job.set_flag("compute", first)
    job.set_flag("apply", replaying, waiting)
    job.start(job.services[0], first)
    job.wait_until(lambda status: status.group_details[0].state == "starting")
    job.wait_until(lambda _: send_command(job.addresses, job.token, Recover(True)).is_successful)
    job.wait_for_step(1)
    for node in (replaying, waiting):  # A blocked replay keeps them out of the epoch.
        job.start(node)
        job.wait_for_event("blocked", group=node.group)
    for node in (first, replaying):  # Both stay, since group 2 still needs a source.
        job.clear_flag("compute" if node is first else "apply", node)
        job.wait_until(lambda status, g=node.group: status.group_details[g].state == "finished")
    first.environment["TRAINER_SEED"] = "1"
    job.kill(first)
    start_time = time.time()
    job.restart(first, wipe=True)
    job.wait_for_log(first, "heal ended at step 5")
    job.clear_flag("apply", waiting)
    job.wait_for_success()
    assert job.wait_for_event("finished", start_time, group=0).state_index == 5
