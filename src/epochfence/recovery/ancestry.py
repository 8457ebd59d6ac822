"""Decides whether a saved step belongs to an epoch's history, or contradicts it.

The epochs of one term form one sequence. Two histories therefore agree up to a step if they
attribute it to the same term.
"""

from epochfence.protocol.adoption import has_same_update
from epochfence.protocol.records import CommitRecord, EpochRecord, JobRecord, Term


def _find_term(epoch: EpochRecord, step: int) -> Term | None:
    if not epoch.term_ends or step <= epoch.term_ends[0][1]:
        return None
    return next((term for term, last_step in epoch.term_ends if step <= last_step), epoch.term)


def is_ancestor(commit: CommitRecord, known: EpochRecord, epoch: EpochRecord) -> bool:
    """Return whether `epoch` continues from `commit`, which is in the history of `known`."""
    step, base = commit.value.step, epoch.base_commit
    if epoch.adopted and step == epoch.adopted.value.step:
        return has_same_update(commit.value, epoch.adopted.value)
    if base is None or step >= base.value.step:
        return base is not None and commit.value == base.value
    terms = {_find_term(known, step), _find_term(epoch, step)}
    return len(terms - {None}) < 2


def find_diverged_commit(
    commit: CommitRecord | None, known: EpochRecord | None, epoch: EpochRecord
) -> CommitRecord | None:
    """Return the last saved step of a disk, if `epoch` lacks it and no operator abandoned it."""
    if known is None or known.order == epoch.order:
        return None
    if (known.job.job_id, known.job.generation) != (epoch.job.job_id, epoch.job.generation):
        return None
    if commit is None or commit.epoch != known.number:
        commit = known.base_commit
    fork = epoch.job.fork
    is_parent = fork is not None and known.job.fork_epoch == fork.parent_epoch
    if commit and fork and is_parent and commit.value.step > fork.parent_step:
        return commit  # The rollback has abandoned only the steps up to `parent_step`.
    if commit is None or commit.epoch < max(known.job.fork_epoch, epoch.job.fork_epoch):
        return None  # A rollback has kept or abandoned it.
    is_kept = known.job.fork_epoch == epoch.job.fork_epoch and is_ancestor(commit, known, epoch)
    return None if is_kept else commit


def is_same_history(known: EpochRecord | None, job: JobRecord) -> bool:
    return known is not None and known.job.history_key == job.history_key


def is_in_history(commit: CommitRecord, known: EpochRecord | None, epoch: EpochRecord) -> bool:
    """Return whether `epoch` allows for `commit`, from a disk whose newest epoch is `known`."""
    if known is None or not is_same_history(known, epoch.job):
        return False
    if commit.epoch < epoch.job.fork_epoch:
        return commit == epoch.base_commit
    if known.order == epoch.order and commit.epoch == epoch.number:
        return True
    return is_ancestor(commit, known, epoch)
