"""The head and the learners of the heals that precede the end of a recovery."""

from epochfence.protocol.records import CommitRecord, EpochRecord
from epochfence.quorum.state.history import JobHistory
from epochfence.quorum.state.storage import Checkpoints


class ProvisionalHead:
    """The reports so far show this head. It is not logged, and no decision depends on it."""

    def __init__(self, epoch: EpochRecord, commit: CommitRecord, now: float) -> None:
        self.epoch, self.commit = epoch, commit
        self.history, self.checkpoints = JobHistory(()), Checkpoints()
        self.history.recover_epoch(epoch, commit, [], now)
        self.checkpoints.adopt_checkpoint(commit.checkpoint, needs_repair=True)

    def is_at(self, epoch: EpochRecord, commit: CommitRecord | None) -> bool:
        return epoch.order == self.epoch.order and commit == self.commit


class ProvisionalHeals:
    def __init__(self) -> None:
        self.head: ProvisionalHead | None = None
        self.connections: dict[int, int] = {}
        """By group, the connection on which its report was answered with a provisional head."""
        self.excluded_process_ids: set[int] = set()
        """These leaders have sent a request that only a complete recovery can answer."""

    def set_head(self, head: ProvisionalHead) -> None:
        self.head = head

    def add_learner(self, group: int, connection: int) -> None:
        self.connections[group] = connection

    def exclude_process(self, process_id: int) -> None:
        self.excluded_process_ids.add(process_id)

    def clear_learners(self) -> None:
        self.head, self.connections = None, {}
