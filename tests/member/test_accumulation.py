"""With a fixed global batch, an update is the mean over its batches, whoever has computed them."""

import time

import numpy as np
import pytest
from jobs.trainer import Trainer, compute_gradient
from ml_dtypes import bfloat16

from epochfence import ConfigurationError, Replica, SparseGradient
from epochfence.testing.cluster import Cluster


class ListTrainer(Trainer):
    def train(self):
        for step in self.replica.iter_steps(self.final_step, accumulate=True):
            for index in step.batch_indexes:
                self.record_event("batch", index=step.index, batch=index, is_warmup=step.is_warmup)
                self.block_on_flag("compute", step.index)
                time.sleep(self.compute_seconds)
                gradient = compute_gradient(self.state["weights"], index)
                self.replica.accumulate_gradients({"gradient": gradient})
            self.replica.submit_gradients()


def check_consecutive_batches(job, batch_count):
    for saved in job.get_events("saved"):
        indexes = sorted(index for each in saved.batch_lists.values() for index in each)
        assert indexes == [*range(saved.index * batch_count)][-batch_count:]


@pytest.mark.parametrize("trainer", [ListTrainer, Trainer])
@pytest.mark.parametrize("group_size", [1, 2])
def test_survivors_compute_each_batch_of_a_lost_group_once(start_job, trainer, group_size):
    options = {"batches_per_step": 8, "heartbeat_timeout": 30}
    job = start_job(trainer, group_size=group_size, service_options=options)
    job.wait_for_more_steps()
    step_index = job.block_trainer("compute", job.get_members(1)[-1])
    job.remove_group(1)
    job.clear_flag("compute", job.get_members(1)[-1])
    job.start(*job.get_members(1))
    job.wait_for_groups(job.all_groups)
    job.wait_for_more_steps()
    kind, field = ("batch", "batch") if trainer is ListTrainer else ("compute", "batch_index")
    events = job.get_events(kind, index=step_index, rank=0, is_warmup=False)
    computed = sorted(getattr(event, field) for event in events if event.group != 1)
    assert computed == list(range(8 * step_index - 8, 8 * step_index))
    check_consecutive_batches(job, 8)


@pytest.fixture
def replica(tmp_path):
    """The only member of a job with three batches per step, which records its updates."""
    options = {"batches_per_step": 3, "heartbeat_timeout": 30}
    with Cluster(tmp_path, group_count=1, command=["true"], service_options=options) as cluster:
        cluster.start(cluster.services[0])
        cluster.wait_until(lambda _: True)

        def apply_update(state, gradients, step_index):
            replica.updates[step_index] = {
                name: value.to_dense() if isinstance(value, SparseGradient) else value.copy()
                for name, value in gradients.items()
            }

        saved_steps = []
        replica = Replica(
            {"weights": np.zeros(1)},
            apply_update,
            on_saved=saved_steps.append,
            weighted=["weighted"],
            quorum=str(cluster.addresses[0]),
            group=0,
            data_dir=tmp_path / "member",
        )
        replica.updates, replica.saved_steps = {}, saved_steps
        with replica:
            yield replica


def create_gradients(index):
    return {
        "weighted": np.array([index], np.float32),
        "integer": np.array([100 + index], np.int8),
        "half": np.array([60000], np.float16),
        "brain": np.array([2**index], bfloat16),
        "text": np.array([b"%d" % (index * 2 % 3)]),
        "rows": SparseGradient(np.array([index % 2]), np.array([3.0]), (3,)),
    }


@pytest.mark.parametrize("accumulate", [False, True])
def test_update_equals_that_of_one_group_per_batch(replica, accumulate):
    for step in replica.iter_steps(1, accumulate=accumulate):
        assert (step.batch_count, step.contributor_count) == (3, 1)
        for index in step.batch_indexes:
            gradients = create_gradients(index)
            replica.set_gradient_weight(1 + index**2)
            replica.submit_partial_gradients({"weighted": gradients.pop("weighted")})
            add_batch = replica.accumulate_gradients if accumulate else replica.submit_gradients
            add_batch(gradients, metrics={"index": index})
        if accumulate:
            replica.submit_gradients()
    update = {name: values.tolist() for name, values in replica.updates[1].items()}
    assert update == {
        "weighted": [pytest.approx(1.5)],
        "integer": [101],
        "half": [60000],
        "brain": [pytest.approx(7 / 3)],
        "text": [b"2"],
        "rows": [2, 1, 0],
    }
    saved = replica.saved_steps[-1]
    assert (saved.metrics, saved.metric_sums) == ({"index": pytest.approx(1.5)}, {"index": 3})
    assert saved.batch_lists == {0: (0, 1, 2)}


def test_abandoned_list_is_yielded_again_whole(replica):
    next(replica.iter_steps(1, accumulate=True))
    replica.accumulate_gradients({"value": np.array([100.0])})
    for step in replica.iter_steps(1, accumulate=True):
        for index in step.batch_indexes:
            replica.accumulate_gradients({"value": np.array([index * 1.0])})
        replica.submit_gradients()
    assert replica.updates[1]["value"] == 1


def test_wrong_calls_are_refused_and_change_no_update(replica):
    value = {"value": np.ones(2)}
    for step in replica.iter_steps(1, accumulate=True):
        replica.accumulate_gradients(value)
        if step.is_warmup:  # It has one batch.
            replica.submit_gradients()
            continue
        with pytest.raises(RuntimeError, match="batch 1 of this step has no gradient"):
            replica.submit_gradients()
        with pytest.raises(ConfigurationError, match="only some batches"):
            replica.accumulate_gradients({})
        with pytest.raises(ConfigurationError, match=r"float64\[1\], but was float64\[2\]"):
            replica.accumulate_gradients({"value": np.ones(1)})
        replica.accumulate_gradients(value)
        replica.accumulate_gradients(value)
        with pytest.raises(RuntimeError, match="one call per entry"):
            replica.accumulate_gradients(value)
        with pytest.raises(ConfigurationError, match="belong to one batch"):
            replica.submit_gradients(weight=2)
        with pytest.raises(ConfigurationError, match="passed to both"):
            replica.submit_gradients(value)
        replica.submit_gradients()
    assert replica.updates[1]["value"].tolist() == [1, 1]


class MiscomputingTrainer(Trainer):
    def compute_gradients(self, step):
        gradients = super().compute_gradients(step)
        if self.has_flag("miscompute") and step.index % 5 == 0:
            gradients["gradient"][0] += 1
        return gradients


def test_audit_removes_a_group_before_its_wrong_gradient_is_saved(start_job):
    options = {"batches_per_step": 6, "audit_interval": 5, "heartbeat_timeout": 30}
    job = start_job(MiscomputingTrainer, group_size=2, service_options=options)
    job.record_fault("fault", "miscompute", job.get_members(1)[1])
    job.set_flag("miscompute", job.get_members(1)[1])
    job.wait_for_groups([0, 2])
    status = job.wait_for_more_steps(12)
    assert status.groups == (0, 2) and "group 1 failed the audit" in status.recent_epochs[-1].cause
    check_consecutive_batches(job, 6)


@pytest.mark.parametrize("is_partial", [False, True])
def test_gradients_after_the_last_batch_count_for_each_batch(replica, is_partial):
    common = {"weighted": np.array([2.0]), "unweighted": np.array([3.0])}
    for step in replica.iter_steps(1, accumulate=True):
        for index in step.batch_indexes:
            replica.accumulate_gradients({"value": np.ones(1)}, weight=(100, 0, 30)[index])
        if is_partial:
            replica.submit_partial_gradients(common)
        replica.submit_gradients({} if is_partial else common)
    update = {name: values.item() for name, values in replica.updates[1].items()}
    assert update == {"weighted": pytest.approx(2), "unweighted": 3, "value": 1}


def test_weight_after_the_last_batch_is_refused(replica):
    for step in replica.iter_steps(1, accumulate=True):
        for _ in step.batch_indexes:
            replica.accumulate_gradients({"value": np.ones(1)}, weight=2)
        with pytest.raises(ConfigurationError, match="every batch of this step has its gradient"):
            replica.set_gradient_weight(5)
        replica.submit_gradients()


def test_batch_without_rows_may_have_indexes_of_any_dtype(replica):
    for step in replica.iter_steps(1, accumulate=True):
        for index in step.batch_indexes:
            indexes = np.array([1] if index else [])
            rows = SparseGradient(indexes, np.full(len(indexes), 3.0), (2,))
            replica.accumulate_gradients({"rows": rows})
        replica.submit_gradients()
    assert replica.updates[1]["rows"].tolist() == [0, 2]


class BiasTrainer(Trainer):
    """Group 1 computes a wrong `bias`, which is unweighted or stands for a whole list."""

    accumulate = False

    def create_replica(self):
        return super().create_replica(weighted=["gradient"])

    def apply_update(self, state, gradients, step_index):
        self.record_event("update", index=step_index, bias=float(gradients["bias"][0]))
        super().apply_update(state, gradients, step_index)

    def train(self):
        for step in self.replica.iter_steps(self.final_step, accumulate=self.accumulate):
            error = 300 * (self.group == 1 and self.has_flag("miscompute") and step.index % 5 == 0)
            arrays = {"bias": np.array([np.mean(step.batch_indexes) + error])}
            for index in step.batch_indexes:
                gradients = {"gradient": compute_gradient(self.state["weights"], index)}
                if self.accumulate:
                    self.replica.accumulate_gradients(gradients)
                else:
                    arrays |= gradients
            time.sleep(self.compute_seconds)
            self.replica.submit_gradients(arrays)


class ListBiasTrainer(BiasTrainer):
    accumulate = True


@pytest.mark.parametrize("trainer", [BiasTrainer, ListBiasTrainer])
def test_audit_compares_unweighted_and_common_gradients(start_job, trainer):
    options = {"batches_per_step": 9, "audit_interval": 5, "heartbeat_timeout": 30}
    job = start_job(trainer, service_options=options)
    assert job.wait_for_more_steps(11).groups == (0, 1, 2)
    job.record_fault("fault", "miscompute", job.get_members(1)[0])
    job.set_flag("miscompute", job.get_members(1)[0])
    status = job.wait_for_more_steps(11)
    assert status.groups == (0, 2) and "group 1 failed the audit" in status.recent_epochs[-1].cause
    for update in job.get_events("update"):
        assert update.bias == pytest.approx(9 * update.index - 5)
