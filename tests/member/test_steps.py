"""The sequence of steps that a training program sees while other groups come and go."""

import re
import sys
import time
from multiprocessing.connection import Client, Listener

import pytest
from jobs.job import TESTS_DIRECTORY
from jobs.support import wait_for_result
from jobs.trainer import Trainer


@pytest.mark.parametrize("document", ["README.md", "docs/python-api.md"])
def test_documented_example_runs_verbatim(create_job, tmp_path, document):
    text = (TESTS_DIRECTORY.parent / document).read_text()
    examples = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
    script = tmp_path / "train.py"
    programs = [code for code in examples if "from epochfence import" in code]
    assert programs, f"{document} has no example that imports epochfence"
    script.write_text(programs[0])
    job = create_job(group_count=2, command=[sys.executable, str(script)])
    job.start_all()
    assert job.wait_for_exit(*job.get_all_members(), timeout=240) == [0, 0]
    status = job.require_status()
    assert status.is_finished and status.batch_count == 2 * status.saved_step > 0


def test_every_rank_is_told_of_every_step_and_ends_on_the_last(create_job):
    job = create_job(group_size=2, min_replicas=3, final_step=6)
    job.start_all()
    job.wait_for_success()
    for node in job.get_all_members():
        identity = {"group": node.group, "rank": node.rank}
        saved_steps = job.get_events("saved", **identity)
        computed = job.get_events("compute", is_warmup=False, **identity)
        assert [saved.index for saved in saved_steps] == [1, 2, 3, 4, 5, 6]
        for saved, step in zip(saved_steps, computed, strict=True):
            assert saved.epoch == 1 and saved.batch_indexes[str(node.group)] == step.batch_index
            assert (step.contributor_count, step.consumed_batch_count) == (3, 3 * step.state_index)
        assert job.wait_for_event("finished", **identity).weight == saved_steps[-1].weight
    assert len({saved.checksum for saved in job.get_events("saved", index=6)}) == 2
    assert job.get_saved_batches() == list(range(18))


def test_epoch_change_reuses_the_retained_gradients(start_job):
    job = start_job()
    step_index = job.block_trainer("compute", *job.get_members(2))
    job.wait_for_stall("blocked")
    job.remove_group(2)
    job.wait_for_more_steps()
    for group in (0, 1):
        assert len(job.get_events("compute", group=group, index=step_index)) == 1


def test_abort_repeats_only_the_speculative_step_with_the_same_batch(start_job):
    job = start_job(group_count=2)
    step_index = job.block_trainer("apply", *job.get_members(1))
    job.wait_for_event("compute", group=0, index=step_index + 1)
    assert not job.get_events("saved", index=step_index)
    job.fail_comparison(*job.get_members(1))
    job.wait_for_more_steps()
    for group in (0, 1):
        assert len(job.get_events("compute", group=group, index=step_index)) == 1
    first, second = job.get_events("compute", group=0, index=step_index + 1)
    assert first.batch_index == second.batch_index


def kill_group_during_apply(job):
    """Kill group 2 while all groups are blocked in "apply". Return the step and the start time."""
    gate, nodes = job.get_members(2)[0], job.get_all_members()
    step_index = job.block_trainer("compute", gate)
    job.wait_for_step(step_index - 1)
    start_time = time.time()
    job.set_flag("apply", *nodes)
    job.clear_flag("compute", gate)
    for node in nodes:
        job.wait_for_event("blocked", start_time, group=node.group, rank=node.rank)
    job.kill(*job.get_members(2))
    return step_index, start_time


@pytest.mark.parametrize(("group_size", "compute_count"), [(1, 1), (2, 2)])
def test_only_a_single_rank_skips_the_speculative_step_of_an_abort_during_its_apply(
    start_job, group_size, compute_count
):
    """An update that no survivor acknowledges within `progress_timeout` is not adopted."""
    job = start_job(group_size=group_size, service_options={"progress_timeout": 4})
    step_index, start_time = kill_group_during_apply(job)
    for node in job.get_members(0, 1):
        wait_for_result(lambda node=node: job.get_commands(node, "Rollback", start_time))
    job.clear_flag("apply", *job.get_all_members())
    job.wait_for_more_steps()
    events = job.get_events("compute", group=0, index=step_index + 1)
    assert len(events) == group_size * compute_count


@pytest.mark.parametrize("group_size", [1, 2])
def test_crash_during_the_apply_of_all_groups_undoes_no_update(start_job, group_size):
    job = start_job(group_size=group_size)
    nodes = job.get_all_members()
    step_index, start_time = kill_group_during_apply(job)
    job.wait_until(lambda status: status.counters.get("removals"))
    time.sleep(1.5)  # Longer than any timeout but the progress timeout.
    job.clear_flag("apply", *nodes)
    job.wait_for_more_steps()
    events = job.get_events("compute", group=0, index=step_index + 1)
    assert len(events) == group_size
    assert "2" in job.wait_for_event("saved", index=step_index).batch_indexes
    assert not any(job.get_commands(node, "Rollback", start_time) for node in job.get_members(0, 1))


class ExchangingTrainer(Trainer):
    """Two ranks exchange their step and state in every computation, like sharded models."""

    slow_rank = 0
    compile_seconds = 1

    def train(self):
        address = f"\0epochfence-test-{self.replica.settings.quorum[0].port}-{self.group}"
        if self.rank == 0:
            with Listener(address) as listener:
                self.peer = listener.accept()
        else:
            self.peer = wait_for_result(lambda: self.connect_peer(address), "rank 0")
        super().train()

    @staticmethod
    def connect_peer(address):
        try:
            return Client(address)
        except ConnectionRefusedError:
            return None

    def compute_gradients(self, step):
        message = (step, self.state["step_index"])
        self.peer.send(message)
        assert self.peer.recv() == message
        return super().compute_gradients(step)

    def apply_update(self, state, gradients, step_index):
        time.sleep(0.01 if self.rank == self.slow_rank else 0)
        super().apply_update(state, gradients, step_index)


@pytest.mark.parametrize("slow_rank", [0, 1])
def test_ranks_move_together_through_a_rollback_inside_the_epoch(start_job, slow_rank):
    job = start_job(ExchangingTrainer, group_count=2, group_size=2, slow_rank=slow_rank)
    epoch, node = job.wait_for_more_steps().epoch, job.get_members(1)[1]
    start_time = time.time()
    job.block_trainer("apply", node)
    job.fail_comparison(node)
    assert job.wait_for_more_steps().epoch == epoch
    assert all(job.get_commands(node, "Rollback", start_time) for node in job.get_all_members())


@pytest.mark.parametrize("slow_rank", [0, 1])
def test_ranks_move_together_through_aborts_and_warmups(start_job, slow_rank):
    job = start_job(ExchangingTrainer, group_size=2, slow_rank=slow_rank, padding_bytes=1 << 20)
    job.wait_for_more_steps()
    for failed_group, location in enumerate(["apply", "compute"]):
        nodes = job.get_members(failed_group)
        job.block_trainer(location, nodes[1])
        job.pause(*nodes)  # A rank whose peer dies first would exit on its own.
        job.remove_group(failed_group)
        job.clear_flag(location, nodes[1])
        job.start_slow_heal(failed_group, 0.5)
        job.wait_for_groups(job.all_groups)
    before, node = job.require_status(), job.get_members(2)[1]
    job.set_flag("flip_bit_once", node)
    job.wait_until(lambda status: status.counters["removals"] > before.counters["removals"])
    # The old epoch lists the removed group, whose next computation is discarded.
    job.wait_until(lambda status: status.epoch > before.epoch)
    rejected_count = job.wait_for_groups(job.all_groups).counters["rejected_gradients"]
    job.set_flag("non_finite_once", node)
    job.wait_until(lambda status: status.counters["rejected_gradients"] > rejected_count)
    job.wait_for_groups(job.all_groups)
    job.wait_for_more_steps()
    assert job.get_events("compute", is_warmup=True)
    assert not job.unexpected_exits


class PhasedTrainer(Trainer):
    """Calls iter_steps once per phase. Group 0 is slower between the phases."""

    def train(self):
        for self.final_step in (3, 6, 9):
            super().train()
            self.record_event("phase_end", **self.describe_state())
            time.sleep(0.3 if self.group == 0 else 0)


def test_repeated_iter_steps_continue_in_one_epoch(create_job):
    job = create_job(PhasedTrainer, group_size=2, min_replicas=3)
    job.start_all()
    job.wait_for_success()
    indexes = sorted(event.state_index for event in job.get_events("phase_end"))
    assert indexes == [3] * 6 + [6] * 6 + [9] * 6
    assert job.require_status().epoch == 1


class LeavingTrainer(Trainer):
    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            if self.has_flag("break_before_submit"):
                break
            self.replica.submit_gradients(self.compute_gradients(step))
            if self.has_flag("break_after_submit"):
                break
            if self.has_flag("raise"):
                raise ArithmeticError("the trainer failed")


@pytest.mark.parametrize("flag", ["break_before_submit", "break_after_submit", "raise"])
def test_other_groups_continue_when_one_leaves_its_loop(start_job, flag):
    job = start_job(LeavingTrainer, service_options={"heartbeat_timeout": 600})
    (node,) = job.get_members(2)
    node.is_exit_expected = flag == "raise"
    job.set_flag(flag, node)
    if flag == "raise":
        assert job.wait_for_exit(node) == [1]
        assert "ArithmeticError: the trainer failed" in node.read_log()
    else:
        job.wait_for_success([node])
        last_index = job.get_events("saved", group=2)[-1].index
        assert job.wait_for_event("finished", group=2).state_index == last_index
    job.wait_for_groups([0, 1])


def test_group_with_a_lower_final_step_ends_there_while_the_others_continue(create_job):
    job = create_job(final_step=60)
    job.set_trainer(*job.get_members(2), final_step=30)
    job.start_all()
    job.wait_for_success()
    assert {e.group: e.state_index for e in job.get_events("finished")} == {0: 60, 1: 60, 2: 30}


def test_group_that_heals_at_the_end_finishes_with_the_final_state(start_job):
    job = start_job(padding_bytes=8 << 20, final_step=100)
    job.remove_group(2)
    job.block_trainer("compute", *job.get_members(0))
    job.start_slow_heal(2, 6.0)
    job.wait_for_copy(0.1)
    job.clear_flag("compute", *job.get_members(0))
    job.wait_for_success()
    assert [event.state_index for event in job.get_events("finished")] == [100] * 3


@pytest.mark.parametrize("wipe", [False, True])
def test_member_that_arrives_after_the_end_exits_cleanly(create_job, wipe):
    job = create_job(final_step=5, group_size=2)
    job.start_all()
    job.wait_for_success()
    start_time = time.time()
    job.restart(*job.get_members(2), wipe=wipe)
    job.wait_for_success(job.get_members(2))
    assert all(event.state_index == 5 for event in job.get_events("finished", start_time))
    assert not job.get_events("compute", start_time, is_warmup=False)


def test_spare_computes_nothing_until_it_replaces_a_contributor(start_job):
    job = start_job(service_options={"contributors": 2})
    status = job.wait_for_more_steps()
    (spare,) = (detail.group for detail in status.group_details if detail.state == "spare")
    assert job.get_events("saved", group=spare)
    assert not job.get_events("compute", group=spare, is_warmup=False)
    job.remove_group((spare + 1) % 3)
    job.wait_for_more_steps()
    saved_steps = job.get_events("saved")
    assert str(spare) in saved_steps[-1].batch_indexes
    assert {len(saved.batch_indexes) for saved in saved_steps} == {2}


def test_group_that_joins_past_its_final_step_ends_on_a_later_saved_step(start_job):
    job = start_job(group_size=2)
    before, nodes = job.remove_group(2), job.get_members(2)
    job.set_trainer(*nodes, final_step=1)
    job.restart(*nodes, wipe=True)
    job.wait_for_success(nodes)
    (index,) = {event.state_index for event in job.get_events("finished")}
    for event in job.get_events("finished"):
        assert event.weight == job.wait_for_event("saved", rank=event.rank, index=index).weight
    assert index >= before.saved_step and job.wait_for_more_steps().epoch == before.epoch


def test_group_leaves_whole_when_one_rank_leaves_its_loop(start_job):
    job = start_job(LeavingTrainer, group_size=2)
    job.set_flag("break_before_submit", job.get_members(2)[1])
    job.wait_for_success(job.get_members(2))
    job.wait_for_groups([0, 1])
