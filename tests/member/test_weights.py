"""Gradient weights at the ends of their range, and beside unweighted tensors."""

import math

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence import ConfigurationError
from epochfence.state.metrics import scale_gradients, validate_weight


class WeightedTrainer(Trainer):
    """Group g submits 1 + g, and g in the second element."""

    final_step = 3
    weights = (1, 1)
    outlier_step = 0

    def create_state(self):
        return {"weighted": np.zeros(2, np.float32), "unweighted": np.zeros(1)}

    def create_replica(self):
        return super().create_replica(weighted=["weighted"], on_saved=None)

    def describe_state(self):
        return {name: array.tolist() for name, array in self.state.items()}

    def apply_update(self, state, gradients, step_index):
        state["weighted"][:] = gradients["weighted"]
        state["unweighted"] += gradients["unweighted"]

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            unweighted = np.ones(1)
            if (self.group, step.index) == (0, self.outlier_step):
                self.outlier_step, unweighted[0] = 0, 1e10
            self.replica.submit_gradients(
                {"weighted": np.float32([1 + self.group, self.group]), "unweighted": unweighted},
                weight=self.weights[self.group],
            )


def run_weighted_job(create_job, weights, **attributes):
    job = create_job(WeightedTrainer, group_count=len(weights), weights=weights, **attributes)
    job.start_all()
    job.wait_for_success()
    return job.wait_for_event("finished")


def test_weights_that_are_all_zero_give_the_plain_mean(create_job):
    assert run_weighted_job(create_job, [0, 0]).weighted == [1.5, 0.5]


def test_zero_weight_does_not_count_beside_another_weight(create_job):
    assert run_weighted_job(create_job, [0, 4]).weighted == [2, 1]


def test_weight_whose_reciprocal_overflows_float32_is_refused():
    with pytest.raises(ConfigurationError, match="weight="):
        validate_weight(math.exp(-95))


@pytest.mark.parametrize("dtype", ["float8_e5m2", "float8_e4m3fn"])
def test_weighted_8_bit_floats_become_float32(dtype):
    (scaled,) = scale_gradients({"a": np.array([0.875, 1.75], dtype)}, 1001.0, None).values()
    assert (scaled.dtype, scaled.tolist()) == (np.float32, [875.875, 1751.75])


def test_weight_does_not_hide_an_outlier_in_an_unweighted_tensor(create_job):
    assert run_weighted_job(create_job, [65536] * 3, outlier_step=2).unweighted == [3]


@pytest.mark.parametrize("dtype", ["bfloat16", "float32", "float64"])
def test_zero_weight_removes_huge_values_and_keeps_infinity(dtype):
    (scaled,) = scale_gradients({"a": np.array([1e7, -1e30, math.inf], dtype)}, 0.0, None).values()
    assert scaled.dtype == dtype
    assert np.abs(scaled[:2]).max() < 1e-16 and not np.isfinite(scaled[2])


class BigEndianTrainer(WeightedTrainer):
    def train(self):
        gradients = {"weighted": np.array([1.5, 2], ">f4"), "unweighted": np.ones(1, ">f8")}
        for _ in self.replica.iter_steps(self.final_step):
            self.replica.submit_gradients(gradients, weight=self.weights[self.group])


@pytest.mark.parametrize("weight", [None, 2])
@pytest.mark.parametrize("options", [{}, {"batches_per_step": 2, "reproducible": True}])
def test_big_endian_gradient_trains(create_job, weight, options):
    job = create_job(BigEndianTrainer, group_count=1, weights=[weight], service_options=options)
    job.start_all()
    job.wait_for_success()
    event = job.wait_for_event("finished")
    assert (event.weighted, event.unweighted) == ([1.5, 2], [3])
