"""The values on which the quorum rules depend."""

from collections.abc import Mapping
from dataclasses import dataclass

from epochfence.protocol.records import CommitRecord, EpochRecord
from epochfence.protocol.service_messages import Report


@dataclass(frozen=True, slots=True)
class QuorumView:
    reports: Mapping[int, Report]
    """This has the newest report of each group. It is read-only, and valid for one call."""
    epoch: EpochRecord | None
    commit: CommitRecord | None
    logged_commit: CommitRecord | None
    """This differs from `commit` while the groups load a rollback's checkpoint."""
    proposal: EpochRecord | None
    unresolved_proposals: tuple[EpochRecord, ...]
    """Earlier terms may have started these."""
    recent_epochs: tuple[EpochRecord, ...]
    service_id: int
    log_id: int
    is_exclusive: bool
    """One launcher runs this service and all groups, so no other service can exist."""
    is_forced: bool

    @property
    def epoch_number(self) -> int:
        return self.epoch.number if self.epoch else 0
