"""Follows the job's id across rollbacks and forced recoveries, for the program and for the disk."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from epochfence.protocol.rank_messages import CommitStep, EnterEpoch, Heal
from epochfence.protocol.records import format_job_id
from epochfence.protocol.steps import JobRollback
from epochfence.rank.trainer import Trainer
from epochfence.storage import CheckpointStore

_entered_fork_epochs: dict[tuple[Path, str], int] = {}
"""By data directory and job id. A program's own variables outlast its Replicas."""


class JobIdentity:
    def __init__(
        self,
        store: CheckpointStore,
        trainer: Trainer,
        on_rollback: Callable[[JobRollback], object] | None,
    ) -> None:
        self._store, self._trainer, self._on_rollback = store, trainer, on_rollback
        self.full_id: str | None = None
        """Changes on the training thread, in order with the steps and callbacks."""
        self.recorded_id: tuple[str, int] | None = None
        """The full id and the generation of the last started epoch. It changes with `full_id`.

        A forced recovery that saves no step records its id nowhere, so no file may depend on it.
        """
        self._fork_epoch: int | None = None
        self._id_number: int | None = None
        self._purged_fork_epoch = 0
        self._heal: Heal | None = None

    def start_heal(self, command: Heal) -> None:
        """A process that heals to the final step enters no epoch."""
        self._heal = command if command.checkpoint is not None else None
        if self._fork_epoch is None:
            self.announce_healed_id()

    def announce_healed_id(self) -> None:
        """A former member keeps its id during a heal, until its loop ends or it is admitted."""
        if self._heal and self._heal.id_number != self._id_number:
            self._id_number = None  # The next epoch announces its id, and any rollback.
            full_id = format_job_id(self._heal.job_id, self._heal.id_number)
            generation, id_number = self._heal.recorded_id
            recorded_id = (format_job_id(self._heal.job_id, id_number), generation)
            self._trainer.put_item(partial(self._announce_id, full_id, recorded_id, None))

    def enter_epoch(self, command: EnterEpoch) -> None:
        self._heal = None
        key = (self._store.directory, command.job_id)
        fork, previous, rollback = command.fork, _entered_fork_epochs.get(key), None
        self._fork_epoch = _entered_fork_epochs[key] = fork.epoch if fork else 0
        if command.id_number == self._id_number:
            return
        self._id_number = command.id_number
        full_id = format_job_id(command.job_id, command.id_number)
        if fork and previous is not None and fork.epoch > previous:
            # Their step numbers would match the files that the new history writes.
            self._store.cancel_retentions()
            parent_id = format_job_id(command.job_id, fork.parent_id_number)
            rollback = JobRollback(fork.step, full_id, parent_id)
        recorded_id = (full_id, command.generation)
        self._trainer.put_item(partial(self._announce_id, full_id, recorded_id, rollback))

    def _announce_id(
        self, full_id: str, recorded_id: tuple[str, int], rollback: JobRollback | None
    ) -> None:
        self.full_id, self.recorded_id = full_id, recorded_id
        if rollback and self._on_rollback:
            self._on_rollback(rollback)

    def delete_abandoned_files(self, commit: CommitStep) -> None:
        """Until a fork has saved a step, a recovery may return to its parent.

        Abandoned files of steps that the fork has passed expire with the fork's own.
        """
        if self._purged_fork_epoch < (fork_epoch := self._fork_epoch or 0) <= commit.epoch:
            self._purged_fork_epoch = fork_epoch
            self._store.delete_abandoned_files(commit.value.step)
