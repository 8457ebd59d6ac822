"""An integration's keywords, and what it knows of the job without a Replica."""

import logging
import math
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

from epochfence.errors import ConfigurationError, EpochfenceError
from epochfence.frameworks.records import NO_JOB_ID
from epochfence.frameworks.work_directory import lock_path
from epochfence.member.settings import SettingKeywords, load_settings
from epochfence.protocol.records import EpochRecord, HardState, get_lineage_id
from epochfence.protocol.status import Status
from epochfence.storage import RecordFile
from epochfence.transport.client import fetch_status

logger = logging.getLogger(__name__)
WORLD_SIZE_INPUT = "world_size"
EVALUATION_TIMEOUT_SECONDS = 3600.0
_RETRY_SECONDS = 0.2
_WARNING_SECONDS = 10.0


class JobOptions:
    def __init__(self, keywords: Mapping[str, Any]) -> None:
        self.replica_keywords = dict(keywords)
        timeout = self.replica_keywords.pop("evaluation_timeout", EVALUATION_TIMEOUT_SECONDS)
        if not (isinstance(timeout, int | float) and timeout > 0):
            raise ConfigurationError(f"evaluation_timeout={timeout!r} is not a positive number")
        self.evaluation_timeout = float(timeout)
        settings = SettingKeywords.__optional_keys__
        known = {"seed", "on_saved", "on_rollback", "environment", "override_hyperparameters"}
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
        self._is_preparing = False
        status = self._wait_for_status()
        # A service without its log learns of the job only once the groups have joined.
        epoch = None if status.job_id else self.read_stored_epoch()
        job = epoch.job if epoch else status
        self.world_size = int(job.inputs.get(WORLD_SIZE_INPUT, status.planned_contributor_count))
        """The contributors that the job began with. It fixes the steps of an epoch."""
        self.lineage_id = get_lineage_id(job.job_id or NO_JOB_ID)

    def read_stored_epoch(self) -> EpochRecord | None:
        """Return the last epoch on this group's disk."""
        path = self.settings.data_directory / "membership"
        with suppress(OSError, EpochfenceError):  # The Replica handles a missing or damaged file.
            membership = RecordFile(path, HardState, is_read_only=True).load()
            if membership and membership.epoch:
                self._stored_epoch = membership.epoch
        return self._stored_epoch

    def fetch_restore_points(self) -> list[int] | None:
        """Return the possible targets of a rollback, or None if no service knows them now."""
        with suppress(OSError, EpochfenceError):
            status = fetch_status(self.settings.quorum, self.settings.token)
            return [checkpoint.step for checkpoint in status.retained_checkpoints] or None
        return None

    @contextmanager
    def lock_preparation(self) -> Iterator[None]:
        """Admit one of the groups that share this data directory at a time. Reentrant."""
        if self._is_preparing:
            yield
            return
        with lock_path(self.settings.data_directory.parents[1] / "preparation", has_timeout=False):
            self._is_preparing = True
            try:
                yield
            finally:
                self._is_preparing = False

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
