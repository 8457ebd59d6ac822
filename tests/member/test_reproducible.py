"""With --reproducible, each step has one checksum, whichever groups compute it."""

import numpy as np
import pytest
from jobs.trainer import Trainer
from member.test_accumulation import ListTrainer

from epochfence import ConfigurationError, SparseGradient
from epochfence.cli.job_options import create_quorum_settings, format_job_options

OPTIONS = {"batches_per_step": "5,20:9", "reproducible": True, "heartbeat_timeout": 30}


class NoisyTrainer(ListTrainer):
    """Its gradients differ by many orders of magnitude, so a plain sum depends on its order."""

    final_step = 40

    def create_state(self):
        return {**super().create_state(), "noise": np.zeros(300, np.float32)}

    def train(self):
        for step in self.replica.iter_steps(self.final_step, accumulate=True):
            for index in step.batch_indexes:
                generator = np.random.default_rng(index)
                noise = generator.normal(size=300) * 10 ** generator.uniform(-2, 2)
                gradients = self.compute_gradients(
                    type(step)(step.index, index, step.is_warmup, 0, 0)
                )
                gradients["noise"] = noise.astype(np.float32) + self.state["noise"] / 4
                self.replica.accumulate_gradients(gradients, metrics={"loss": noise[0]})
            self.replica.submit_gradients()

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        state["noise"] -= gradients["noise"] + self.replica.update_metrics["loss"]


def test_reproducible_checksums_survive_kills_and_a_power_loss(create_job, tmp_path):
    job = create_job(NoisyTrainer, group_count=1, compute_seconds=0, service_options=OPTIONS)
    job.start_all()
    job.wait_for_success()
    expected = {event.index: event.checksum for event in job.get_events("saved")}

    with type(job)(tmp_path / "faults", NoisyTrainer, service_options=OPTIONS) as job:
        job.set_flag("non_finite_once", *job.get_members(2))
        job.start_all()
        job.wait_for_step(3)
        job.block_trainer("compute", *job.get_members(1))
        job.clear_flag("compute", *job.get_members(1))
        job.restart(*job.get_members(1))
        job.wait_for_step(15)
        job.restart(job.services[0], *job.get_all_members())
        job.wait_for_success()
        actual = {event.index: event.checksum for event in job.get_events("saved")}
    assert actual.items() <= expected.items() and 40 in actual


class SparseTrainer(Trainer):
    def compute_gradients(self, step):
        return {"gradient": SparseGradient(np.array([0]), np.ones(1), (100,))}


@pytest.mark.parametrize(
    ("trainer", "compression", "message"),
    [(SparseTrainer, "", "is sparse"), (Trainer, "int8", "gradient_compression='int8' rounds")],
)
def test_unsupported_gradients_are_refused_before_step_one(
    create_job, trainer, compression, message
):
    environment = {"EPOCHFENCE_GRADIENT_COMPRESSION": compression}
    job = create_job(trainer, group_count=1, service_options=OPTIONS, environment=environment)
    job.start(job.services[0])
    assert message in job.run_until_error(*job.get_members(0))
    assert not job.require_status().saved_step


def test_option_needs_a_fixed_global_batch():
    for counts in (None, "16384"):
        with pytest.raises(ConfigurationError, match="--reproducible needs --batches-per-step"):
            create_quorum_settings(3, {"reproducible": True, "batches_per_step": counts})
    assert format_job_options(3, {"reproducible": False}) == ["--no-reproducible"]
