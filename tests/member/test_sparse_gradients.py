"""Sparse gradients in jobs of real processes."""

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence import SparseGradient
from epochfence.checkpoint.export import export_from_disks
from epochfence.rank.effects import RowsSelected, UpdateObtained

ROW_COUNT, ROW_LENGTH = 40_000, 16
LAYER_SIZE = 1 << 17


def compute_rows(batch_index, max_row_count):
    """Some batches have no row. Each mean of up to three batches is exact in float32."""
    generator = np.random.default_rng(batch_index)
    count = max_row_count * (batch_index // 4 % 3) // 2
    indexes = generator.integers(ROW_COUNT, size=count)
    indexes[::4] %= 10  # These repeat, within a batch and between batches.
    values = 6 * generator.integers(-99, 99, (count, ROW_LENGTH)).astype(np.float32)
    return SparseGradient(indexes, values, (ROW_COUNT, ROW_LENGTH))


class SparseTrainer(Trainer):
    max_row_count = 200
    compression = None

    def create_state(self):
        table = np.zeros((ROW_COUNT, ROW_LENGTH), np.float32)
        return {**super().create_state(), "table": table, "uses": np.zeros(ROW_COUNT, np.int32)}

    def create_replica(self):
        return super().create_replica(gradient_compression=self.compression)

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            rows = compute_rows(step.batch_index, self.max_row_count)
            if len(rows.indexes) and self.consume_flag("non_finite_row"):
                rows.values[-1, -1] = np.inf
                self.record_event("non_finite", index=step.index)
            self.replica.submit_partial_gradients({"table": rows})
            rows.indexes.fill(0)
            rows.values.fill(np.nan)
            layer = np.ones(LAYER_SIZE if self.compression else 1, np.float32)
            self.replica.submit_gradients({**self.compute_gradients(step), "layer": layer})

    def apply_update(self, state, gradients, step_index):
        rows = gradients["table"]
        assert not rows.indexes.flags.writeable and not rows.values.flags.writeable
        assert (np.diff(rows.indexes) > 0).all()
        state["table"][rows.indexes] += rows.values
        state["uses"][rows.indexes] += 1
        super().apply_update(state, gradients, step_index)

    def describe_state(self):
        summary = summarize_table(self.state["table"], self.state["uses"])
        return {**super().describe_state(), "summary": summary}


def summarize_table(table, uses):
    weights = np.arange(1.0, ROW_COUNT + 1)
    return [*(weights @ table).tolist(), float(weights @ uses)]


def check_tables(job, max_row_count=SparseTrainer.max_row_count):
    """Compare what every member saw at every saved step with a plain loop."""
    events = job.get_events("saved")
    batches = {event.index: event.batch_indexes.values() for event in events}
    table, uses = np.zeros((ROW_COUNT, ROW_LENGTH)), np.zeros(ROW_COUNT)
    expected = {0: summarize_table(table, uses)}
    for index in range(1, max(batches) + 1):
        parts = [compute_rows(batch_index, max_row_count) for batch_index in batches[index]]
        for part in parts:
            np.add.at(table, part.indexes, part.values / len(parts))
        uses[np.concatenate([part.indexes for part in parts])] += 1
        expected[index] = summarize_table(table, uses)
    assert all(event.summary == expected[event.index] for event in events)


@pytest.mark.parametrize(
    ("max_row_count", "compression"), [(200, None), (200, "int4"), (80_000, "int2")]
)
def test_rows_are_exact_through_a_kill_and_a_heal_on_an_empty_disk(
    start_job, max_row_count, compression
):
    job = start_job(SparseTrainer, max_row_count=max_row_count, compression=compression)
    job.wait_for_more_steps(5)
    job.remove_group(0)
    job.restart(*job.get_members(0), wipe=True)
    job.wait_for_groups(job.all_groups)
    assert not job.wait_for_more_steps(5).counters["checksum_mismatches"]
    check_tables(job, max_row_count)


def test_non_finite_row_excludes_the_whole_gradient(start_job):
    job = start_job(SparseTrainer)
    job.set_flag("non_finite_row", *job.get_members(1))
    step_index = job.wait_for_event("non_finite").index
    assert "1" not in job.wait_for_event("saved", index=step_index).batch_indexes
    check_tables(job)


def test_export_of_a_killed_job_replays_its_rows(start_job):
    job = start_job(SparseTrainer)
    saved_step = job.wait_for_more_steps(8).saved_step
    job.kill(*job.nodes)
    trainer, replayed_steps = object.__new__(SparseTrainer), []
    trainer.directory, trainer.group, trainer.rank = job.directory, 0, 0

    def apply_update(state, gradients, step_index):
        replayed_steps.append(step_index)
        trainer.apply_update(state, gradients, step_index)

    # It raises unless the replay gives the saved step's checksum.
    info = export_from_disks([job.directory / "data"], job.directory / "export", apply_update)
    assert replayed_steps[-1] == info.step >= saved_step


class InterruptedTrainer(SparseTrainer):
    """A flag with the name of a completion makes the rank lose its next one."""

    def train(self):
        worker = self.replica._executor._updates
        complete = worker._complete

        def filter_completion(completion):
            if isinstance(completion, RowsSelected):
                self.has_rows = bool(completion.rows.segments)
            is_candidate = isinstance(completion, RowsSelected | UpdateObtained) and self.has_rows
            if is_candidate and self.consume_flag(type(completion).__name__):
                self.record_event("lost", index=worker._reduced_step)
            else:
                complete(completion)

        self.has_rows, worker._complete = False, filter_completion
        super().train()


def test_kill_between_the_two_all_reduces_leaves_no_trace(start_job):
    job = start_job(InterruptedTrainer)
    job.wait_for_more_steps()
    job.set_flag("RowsSelected", *job.get_members(2))
    step_index = job.wait_for_event("lost").index
    job.remove_group(2)
    assert "2" not in job.wait_for_event("saved", index=step_index).batch_indexes
    check_tables(job)


def test_member_without_the_rows_fetches_the_adopted_update(start_job):
    job = start_job(InterruptedTrainer)
    job.wait_for_more_steps()
    job.set_flag("UpdateObtained", *job.get_members(1))
    step_index = job.wait_for_event("lost").index
    job.wait_for_event("compute", group=0, index=step_index + 1)
    job.remove_group(2)
    assert "2" in job.wait_for_event("saved", group=1, index=step_index).batch_indexes
    assert job.get_commands(*job.get_members(1), "FetchUpdate")
    check_tables(job)
