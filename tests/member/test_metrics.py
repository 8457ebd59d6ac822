"""Metrics and gradient weights in a job."""

import math
from unittest.mock import Mock

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence import ConfigurationError
from epochfence.checkpoint.export import export_from_disks
from epochfence.state.metrics import StepMetrics, pack_metrics, validate_weight

TOKEN_COUNTS, LOSSES = (1, 9, 90), (-1.0, -0.5, -0.1)
DTYPES = ("float16", "bfloat16", "float32", "float64")


class TokenTrainer(Trainer):
    def create_state(self):
        return super().create_state() | {"means": np.zeros(len(DTYPES))}

    def create_replica(self):
        return super().create_replica(weighted=DTYPES)

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        assert gradients.keys() == {"gradient", *DTYPES}
        state["means"][:] = [gradients[dtype][0] for dtype in DTYPES]

    def describe_state(self):
        return super().describe_state() | {"means": self.state["means"].tolist()}

    def train(self):
        count, loss = TOKEN_COUNTS[self.group], LOSSES[self.group]
        self.replica.set_status_warning("is odd" * (self.group % 2))
        for step in self.replica.iter_steps(self.final_step):
            self.replica.set_gradient_weight(count)
            self.replica.submit_partial_gradients({d: np.full(3, 1e4 * loss, d) for d in DTYPES})
            metrics = {"loss": loss, "tokens": count, "rare": math.inf if self.group == 2 else None}
            self.replica.submit_gradients(self.compute_gradients(step), metrics=metrics)


def test_saved_steps_have_the_token_mean_of_their_contributors(start_job):
    job = start_job(TokenTrainer)
    job.wait_until(lambda status: [g.warning for g in status.group_details] == ["", "is odd", ""])
    job.wait_for_more_steps()
    job.remove_group(2)
    job.wait_for_more_steps()
    events = [event for event in job.get_events("saved") if event.index]
    assert {len(event.batch_indexes) for event in events} == {2, 3}
    for event in events:
        is_complete = len(event.batch_indexes) == 3
        expected_loss, expected_count = (-0.145, 100) if is_complete else (-0.55, 10)
        assert event.means == pytest.approx([1e4 * expected_loss] * len(DTYPES), rel=5e-3)
        assert event.metrics["loss"] == pytest.approx(expected_loss, rel=1e-12)
        assert event.metric_sums["tokens"] == expected_count
        assert event.metrics.get("rare") == (math.inf if is_complete else None)


class WeightedSumTrainer(Trainer):
    weighted = None

    def create_state(self):
        return super().create_state() | {"first": np.zeros(3), "second": np.zeros(3)}

    def create_replica(self):
        return super().create_replica(weighted=self.weighted, on_saved=None)

    @staticmethod
    def apply_update(state, gradients, step_index):
        for name, gradient in gradients.items():
            state[name] += gradient

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            gradients = dict.fromkeys(("first", "second"), np.full(3, 1 + step.batch_index % 2))
            self.replica.submit_gradients(gradients, metrics={"loss": 1}, weight=3 + self.group)


@pytest.mark.parametrize("weighted", [None, ["first"]])
def test_offline_export_replays_weighted_updates_with_metrics(start_job, tmp_path, weighted):
    options = {"checkpoint_interval": 100_000}
    job = start_job(
        WeightedSumTrainer, weighted=weighted, padding_bytes=1 << 20, service_options=options
    )
    saved_step = job.wait_for_more_steps(3).saved_step
    job.kill(*job.nodes)
    replay = Mock(wraps=WeightedSumTrainer.apply_update)
    info = export_from_disks([job.directory / "data"], tmp_path / "export", replay)
    assert info.step >= saved_step and replay.call_count >= 3


def test_nan_metric_travels_as_finite_values():
    arrays = pack_metrics({"loss": math.nan}, 1.0)
    assert all(np.isfinite(array).all() for array in arrays.values())
    assert math.isnan(StepMetrics(arrays).means["loss"])


@pytest.mark.parametrize("metrics", [[1.0], {1: 1.0}, {"loss": "1"}, {"loss": np.ones(2)}])
def test_invalid_metrics_are_refused(metrics):
    with pytest.raises(ConfigurationError, match="metrics"):
        pack_metrics(metrics, 1.0)


@pytest.mark.parametrize("weight", [-1, math.nan, math.inf, "3", 1j])
def test_invalid_weight_is_refused(weight):
    with pytest.raises(ConfigurationError, match="weight="):
        validate_weight(weight)
