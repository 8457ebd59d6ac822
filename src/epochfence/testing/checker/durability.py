"""P7: the checkpoints that commit records name exist, and deletions leave one to replay from."""

from collections import Counter

from epochfence.testing.checker.completeness import is_loss_explained
from epochfence.testing.checker.evidence import Evidence
from epochfence.testing.checker.messages import Snapshot


def _is_written(evidence: Evidence, checkpoint: Snapshot, rank: int, time: float) -> bool:
    """Return whether one write has all its stripes, but for records that a power loss took."""
    stripes = evidence.written_stripes[checkpoint.step, rank, checkpoint.checksums[rank]]
    counts = Counter(stripe.count for stripe in stripes)
    missing_count = min((expected - count for expected, count in counts.items()), default=1)
    return not missing_count or missing_count <= sum(
        is_loss_explained(evidence, group, [member.file for member in members], time)
        for (group, member_rank), members in evidence.members.items()
        if member_rank == rank
        and not any(member.file.started_at < time < member.file.ended_at for member in members)
    )


def check_checkpoints(evidence: Evidence) -> None:
    for checkpoint, step in evidence.checkpoints.items():
        subject = f"the commit of step {step} names the checkpoint of step {checkpoint.step}"
        saved = evidence.get_saved_value(checkpoint.step)
        if checkpoint.step > step or (saved and saved.checksums != checkpoint.checksums):
            evidence.add_violation("P7", f"{subject}, which is not a saved state")
        # The stripes of step 0 are synced before its acknowledgement.
        for rank in range(len(checkpoint.checksums) if checkpoint.step else 0):
            if not _is_written(evidence, checkpoint, rank, evidence.get_saved_time(step)):
                text = f"{subject}, but not every holder finished writing rank {rank} of it"
                evidence.add_absence("P7", text)


def check_retentions(evidence: Evidence) -> None:
    complete_steps = {checkpoint.step for checkpoint in evidence.checkpoints}
    for kept_steps, log_floor in sorted(evidence.retentions):
        if not any(step >= log_floor for step in complete_steps.intersection(kept_steps)):
            evidence.add_violation(
                "P7",
                f"members were told to delete the updates up to step {log_floor} and all "
                f"checkpoints but {kept_steps}, which leaves no complete checkpoint to replay from",
            )
