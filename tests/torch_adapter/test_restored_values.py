"""Overrides, `requires_grad` and each rank's state, through resumes, rollbacks and exports."""

import subprocess
import sys
from contextlib import nullcontext, suppress

import pytest
import torch
from torch.optim import lr_scheduler as schedulers
from torch_adapter import replicated_worker
from torch_adapter.test_differential import Program, Scheduled

from epochfence import ConfigurationError
from epochfence.checkpoint.export import export_from_service
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica, load_export
from epochfence.torch.auxiliary.constructor_values import ConstructorValues
from epochfence.torch.auxiliary.loaded_values import LoadedValues
from epochfence.torch.training_state import TrainingState

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")
OVERRIDE = {"override_hyperparameters": ["lr"]}


class Plateau(Program):
    """Each of these programs halves its rate once per step."""

    def configure_objects(self):
        self.scheduler = schedulers.ReduceLROnPlateau(self.optimizer, factor=0.5, patience=0)
        self.scheduler.best = 0.0

    def begin_step(self, index):
        self.scheduler.step(1.0)


class LoopScheduled(Program):
    def configure_objects(self):
        self.state = {"decay": schedulers.LambdaLR(self.optimizer, lambda index: 0.5**index)}

    def begin_step(self, index):
        self.state["decay"].step()


class LoopDecayed(Program):
    def begin_step(self, index):
        self.optimizer.param_groups[0]["lr"] /= 2


@pytest.mark.parametrize("is_exported", [False, True])
@pytest.mark.parametrize(
    ("program_type", "last_rate"),
    [
        (Plateau, 0.25 / 64),
        (LoopScheduled, 0.25 / 64),
        (Scheduled, 0.25 / 64),
        (LoopDecayed, 0.25 / 4),
    ],
)
def test_override_applies_once_per_constructor_value(
    tmp_path, program_type, last_rate, is_exported
):
    for run_index, (rate, expected) in enumerate(
        [(0.5, 0.5 / 4), (0.5, 0.5 / 16), (0.25, last_rate)]
    ):
        program = program_type(rate)
        state = getattr(program, "state", None)
        if not is_exported:
            program.run_job(tmp_path, 2 * run_index + 2, state=state, **OVERRIDE)
        else:
            if run_index:
                objects = (program.model, program.optimizer, program.scheduler)
                load_export(tmp_path / f"export-{run_index - 1}", *objects, state=state)
            (directory := tmp_path / f"job-{run_index}").mkdir()
            program.run_job(directory, 2, tmp_path / f"export-{run_index}", state=state, **OVERRIDE)
        assert program.optimizer.param_groups[0]["lr"] == expected


@pytest.mark.parametrize(
    ("change_program", "expected"),
    [
        (lambda program: program.optimizer.param_groups[0].update(lr=0.02), 0.02),
        (Scheduled.configure_objects, 0.015),
    ],
    ids=["assignment", "new_scheduler"],
)
def test_override_follows_changes_after_load_export(tmp_path, change_program, expected):
    Program().run_job(tmp_path, 1, tmp_path / "export")
    program = Program(lr=0.03)
    load_export(tmp_path / "export", program.model, program.optimizer)
    change_program(program)
    (tmp_path / "second").mkdir()
    program.run_job(tmp_path / "second", 1, **OVERRIDE)
    assert program.optimizer.param_groups[0]["lr"] == expected


class EvaluatedPlateau(Plateau):
    def begin_step(self, index):
        with self.replica.use_saved_state():
            super().begin_step(index)


def test_evaluation_in_the_step_of_an_override_continues_from_it(tmp_path):
    EvaluatedPlateau(0.5).run_job(tmp_path, 2)
    (program := EvaluatedPlateau(0.25)).run_job(tmp_path, 4, **OVERRIDE)
    assert program.optimizer.param_groups[0]["lr"] == 0.25 / 16


class Unfreezing(Scheduled):
    """Starts with a frozen layer, which trains from the schedule's third step on."""

    frozen_index = 0

    def begin_step(self, index):
        if self.scheduler.last_epoch == 2:
            self.model[0].requires_grad_(True)

    def run_plain(self, final_step):
        self.model[self.frozen_index].requires_grad_(False)
        return super().run_plain(final_step)

    def run_job(self, directory, final_step):
        directory.mkdir()
        with Cluster(directory, group_count=1, command=[sys.executable]) as cluster:
            cluster.start(cluster.services[0])
            cluster.wait_until(lambda _: True)
            self.quorum = str(cluster.addresses[0])
            options = {"quorum": self.quorum, "group": 0, "data_dir": directory / "member"}
            with Replica(self.model, self.optimizer, self.scheduler, **options) as self.replica:
                self.initial_metrics = self.replica.metrics
                self.model[self.frozen_index].requires_grad_(False)
                for _ in self.replica.iter_steps(final_step):
                    self.run_step(self.scheduler.last_epoch + 1, self.submit_gradients)
                export_from_service(cluster.addresses, "", directory / "export")
        return self.model.state_dict()

    def submit_gradients(self):
        self.replica.submit_gradients(metrics={"loss": 0.5})


def test_export_restores_requires_grad_and_metrics(tmp_path):
    exported = Unfreezing().run_job(tmp_path / "first", 4)
    program, other = Unfreezing(), Unfreezing()
    other.frozen_index = 1
    for each in (program, other):
        load_export(tmp_path / "first" / "export", each.model, each.optimizer, each.scheduler)
        each.run_job(tmp_path / f"frozen-{each.frozen_index}", 2)
    expected = Unfreezing().run_plain(6)
    torch.testing.assert_close(program.model.state_dict(), expected, rtol=0, atol=0)
    assert program.initial_metrics == {"loss": 0.5}
    assert other.model[1].weight.equal(exported["1.weight"]), "another program's freeze was undone"


@pytest.mark.parametrize("is_unfrozen_in_a_step", [False, True])
def test_export_without_an_initial_mask_freezes_no_trained_layer(is_unfrozen_in_a_step, caplog):
    program = Program()
    state = TrainingState(program.model, program.optimizer)
    state.auxiliary.requires_grad_mask = "f0" if is_unfrozen_in_a_step else "30"
    exported = state.decode_exported_flags()
    state.auxiliary.requires_grad_mask = None
    program.model[0].requires_grad_(not is_unfrozen_in_a_step)
    state.record_initial_flags(exported)
    state.load_requires_grad()
    refusal = pytest.raises(ConfigurationError, match="may have unfrozen it")
    with refusal if is_unfrozen_in_a_step else nullcontext():
        state.collect_contribution()
        assert program.model[0].weight.requires_grad
    assert "began before 0.5.0" in caplog.text


@pytest.mark.parametrize("is_replayed", [False, True])
def test_override_is_repeated_if_other_groups_replace_its_aborted_step(is_replayed):
    program = Program(lr=0.25)
    state = TrainingState(program.model, program.optimizer)
    values = ConstructorValues(state.optimizers, state.auxiliary, ["lr"], LoadedValues())
    state.auxiliary.requires_grad_mask = "f0"
    state.auxiliary.program_values = {"param_groups[0]['lr']": 0.25}
    values.assign_overrides(6)  # Step 5 has the override, and is applied but not saved.
    assert values._confirmed_step_index == 6
    state.auxiliary.program_values, program.optimizer.param_groups[0]["lr"] = {}, 0.5
    if is_replayed:
        values.record_update(5)
    values.assign_overrides(7 if is_replayed else 9)
    assert program.optimizer.param_groups[0]["lr"] == 0.25


class RolledBack(Unfreezing):
    command = first_job_id = None

    def end_step(self, index):
        if index == 4 and self.command is None:
            self.first_job_id = self.replica.job_id
            options = [f"--quorum={self.quorum}", "--to-step=0", "--yes"]
            self.command = subprocess.Popen(
                [sys.executable, "-m", "epochfence", "rollback", *options]
            )
        elif self.first_job_id not in (None, self.replica.job_id):
            if self.scheduler.last_epoch >= 4:
                self.replica.request_stop()
        elif self.command is not None:
            # Slow steps keep step 0 among the retained checkpoints.
            with suppress(subprocess.TimeoutExpired):
                assert self.command.wait(0.2) == 0


def test_rollback_to_step_0_restores_requires_grad(tmp_path):
    program = RolledBack()
    actual = program.run_job(tmp_path / "job", 10**6)
    assert program.command.wait(60) == 0
    expected = Unfreezing().run_plain(program.scheduler.last_epoch)
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_replicated_ranks_load_their_own_buffers_and_objects(tmp_path):
    command = [sys.executable, replicated_worker.__file__, str(tmp_path)]
    with Cluster(tmp_path, group_count=1, group_size=2, command=command) as cluster:
        cluster.start_all()
        members = cluster.get_members(0)
        assert cluster.wait_for_exit(*members, timeout=120) == [0, 0], members[1].read_log()
