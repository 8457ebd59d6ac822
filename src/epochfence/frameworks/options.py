"""An integration's keywords, and what it knows of the job without a Replica."""

import logging
import math
import time
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, suppress
from typing import Any

from epochfence.errors import ConfigurationError, EpochfenceError, RefusedError
from epochfence.frameworks.preparation import get_preparation_lock
from epochfence.frameworks.records import NO_JOB_ID
from epochfence.member.settings import SettingKeywords, load_settings
from epochfence.protocol.records import Address, EpochRecord, HardState, get_lineage_id
from epochfence.protocol.status import Status
from epochfence.storage import RecordFile
from epochfence.transport.client import fetch_status

logger = logging.getLogger(__name__)
WORLD_SIZE_INPUT = "world_size"
EVALUATION_TIMEOUT_SECONDS = 3600.0
_RETRY_SECONDS = 0.2
_WARNING_SECONDS = 10.0


def pop_flag(options: dict[str, Any], name: str) -> bool:
    """Remove and return an option that is False by default."""
    if not isinstance(value := options.pop(name, False), bool):
        raise ConfigurationError(f"{name}={value!r} is neither True nor False")
    return value


def pop_evaluation_timeout(options: dict[str, Any]) -> float:
    timeout = options.pop("evaluation_timeout", EVALUATION_TIMEOUT_SECONDS)
    if not (isinstance(timeout, int | float) and timeout > 0):
        raise ConfigurationError(f"evaluation_timeout={timeout!r} is not a positive number")
    return float(timeout)


class JobOptions:
    def __init__(self, keywords: Mapping[str, Any]) -> None:
        self.replica_keywords = dict(keywords)
        self.allows_gradient_reads = pop_flag(self.replica_keywords, "gradient_independent_state")
        self.allows_local_collectives = pop_flag(self.replica_keywords, "local_collectives")
        # It overlaps the commit with the next computation, which gains up to 15% of a step. It is
        # off, since a hook's own writes may then be of an aborted step. Set it if no hook has any.
        # See journal/framework-committed-callbacks.md.
        self.has_speculative_callbacks = pop_flag(self.replica_keywords, "speculative_callbacks")
        self.evaluation_timeout = pop_evaluation_timeout(self.replica_keywords)
        settings = SettingKeywords.__optional_keys__
        known = {
            "seed",
            "stage",
            "on_saved",
            "on_rollback",
            "environment",
            "override_hyperparameters",
            "buffer_reductions",
            "derived_attributes",
        }
        if unknown := self.replica_keywords.keys() - known - settings:
            raise ConfigurationError(
                f"unknown option {min(unknown)!r}; expected a setting, evaluation_timeout, "
                + ", ".join(sorted(known))
            )
        self.settings = load_settings(**{k: v for k, v in keywords.items() if k in settings})
        if self.settings.group_size > 1:
            raise ConfigurationError(
                f"group_size={self.settings.group_size}, but the framework integrations need one "
                "process per group; use more groups, or epochfence.torch.Replica to shard a model"
            )
        self._stored_epoch: EpochRecord | None = None
        self.get_service_address: Callable[[], Address | None] = lambda: None
        """That of the Replica's service. After a takeover, `quorum` begins with a lost one."""
        status = self._wait_for_status()
        # A service without its log learns of the job only once the groups have joined.
        epoch = None if status.job_id else self.read_stored_epoch()
        job = epoch.job if epoch else status
        self._recorded_inputs = job.inputs
        self._assumed_inputs: dict[str, str] = {}
        planned_count = str(status.planned_contributor_count)
        self.world_size = int(self.assume_input(WORLD_SIZE_INPUT, planned_count))
        """The batches in the job's first step, as planned. It fixes the steps of an epoch."""
        self.lineage_id = get_lineage_id(job.job_id or NO_JOB_ID)
        self.run_number = status.ended_run_count
        """Of the run that is in progress, or that this process begins."""

    def assume_input(self, name: str, default: str) -> str:
        """Return the job's value of an input that its first run has chosen, or else `default`."""
        return self._assumed_inputs.setdefault(name, self._recorded_inputs.get(name, default))

    def read_stored_epoch(self) -> EpochRecord | None:
        """Return the last epoch on this group's disk."""
        path = self.settings.data_directory / "membership"
        with suppress(OSError, EpochfenceError):  # The Replica handles a missing or damaged file.
            membership = RecordFile(path, HardState, is_read_only=True).load()
            if membership and membership.epoch:
                self._stored_epoch = membership.epoch
        return self._stored_epoch

    def _try_fetch_status(self) -> Status | None:
        addresses = dict.fromkeys([self.get_service_address(), *self.settings.quorum])
        with suppress(OSError, EpochfenceError):
            return fetch_status([*filter(None, addresses)], self.settings.token)
        return None

    def has_finished_group(self, step_index: int) -> bool:
        """Return whether the job is at `step_index`, and a group has finished its loop."""
        status = self._try_fetch_status()
        if status is None or status.saved_step != step_index:
            return False
        return status.is_finished or any(each.state == "finished" for each in status.group_details)

    def check_assumed_inputs(self) -> None:
        """Raise an error that a launcher restarts, if a recovery has found other values."""
        status = self._try_fetch_status()
        for name, assumed in self._assumed_inputs.items():
            if status and (actual := status.inputs.get(name, assumed)) != assumed:
                raise RefusedError(
                    f"the job has {name}={actual}, but this process assumed {assumed} "
                    "before the service knew the job; a restart corrects it"
                )

    def fetch_restore_points(self) -> list[int] | None:
        """Return the possible targets of a rollback, or None if no service knows them now."""
        if (status := self._try_fetch_status()) and status.retained_checkpoints:
            steps = [checkpoint.step for checkpoint in status.retained_checkpoints]
            return [*steps, *filter(None, [status.retention_candidate_step])]
        epoch = self.read_stored_epoch()
        return [] if epoch and epoch.job.settings.get("retained_checkpoints") == 0 else None

    def lock_preparation(self) -> AbstractContextManager[None]:
        return get_preparation_lock(self.settings.data_directory.parents[1]).hold_lock()

    def _wait_for_status(self) -> Status:
        deadline = time.monotonic() + self.settings.connect_timeout
        warn_at = time.monotonic() + _WARNING_SECONDS
        while True:
            try:
                return fetch_status(self.settings.quorum, self.settings.token)
            except OSError as error:
                if time.monotonic() > deadline:
                    raise
                if time.monotonic() > warn_at:
                    warn_at = time.monotonic() + _WARNING_SECONDS
                    logger.warning("waiting for the quorum service: %s", error)
                time.sleep(_RETRY_SECONDS)

    def count_epoch_steps(self, batch_count: int, micro_batch_count: int) -> int:
        return math.ceil(batch_count / (self.world_size * micro_batch_count))
