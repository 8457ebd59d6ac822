"""Checks of saved steps across processes: P1, P2 and P7."""

from itertools import pairwise

from epochfence.testing.checker.evidence import Commit, Epoch, Evidence, Member, is_complete
from epochfence.testing.checker.report import Promise

STRIPE_COPY_COUNT = 3


def check_steps(evidence: Evidence) -> None:
    steps = sorted(evidence.commits)
    for previous, step in pairwise([-1, *steps]):
        if step != previous + 1:
            text = f"step {step} was saved, but no file has steps {previous + 1} to {step - 1}"
            evidence.add_violation("P1", text)
    for step in steps:
        commits = evidence.get_commits(step)
        if len({commit.value for commit in commits}) > 1:
            epochs = sorted({commit.epoch for commit in commits})
            text = f"step {step} was saved with different results, in epochs {epochs}"
            evidence.add_violation("P1", text)
        for commit in commits:
            _check_commit(evidence, commit)
    _check_states(evidence, "P1", evidence.announced_states, "told its program of")
    _check_states(evidence, "P2", evidence.verified_states, "used")
    _check_invalid_entries(evidence)
    _check_inheritance(evidence)
    _check_retention(evidence)


def _check_commit(evidence: Evidence, commit: Commit) -> None:
    epoch = evidence.epochs.get(commit.epoch)
    if epoch is None:
        text = f"step {commit.value.step} was saved in epoch {commit.epoch}, which no file has"
        evidence.add_violation("P1", text)
        return
    stripes = {group: (index, len(epoch.holders)) for index, group in enumerate(epoch.holders)}
    for group in epoch.groups:
        _check_acknowledgement(evidence, commit, epoch, group)
        for rank in range(epoch.group_size):
            _check_application(evidence, commit, epoch, group, rank, stripes.get(group))


def _check_acknowledgement(evidence: Evidence, commit: Commit, epoch: Epoch, group: int) -> None:
    leaders, step = evidence.find_participants(epoch, group, 0), commit.value.step
    if any(
        sent.value == commit.value and commit.attempt in (None, sent.attempt)
        for leader in leaders
        for sent in leader.acknowledgements.get((epoch.number, step), ())
    ):
        evidence.counts["acknowledgements"] += 1
    elif is_complete(leaders):
        evidence.add_violation(
            "P1",
            f"epoch {epoch.number} saved step {step} without an equal acknowledgement from "
            f"group {group}",
        )
    else:
        evidence.counts["unverified_acknowledgements"] += 1


def _check_application(
    evidence: Evidence,
    commit: Commit,
    epoch: Epoch,
    group: int,
    rank: int,
    stripe: tuple[int, int] | None,
) -> None:
    members, value = evidence.find_participants(epoch, group, rank), commit.value
    expected = (value.checksums[rank], value.update_checksums[rank])
    applications = [
        application
        for member in members
        for application in member.applications.get((epoch.number, value.step), ())
        if application[:2] == expected
    ]
    subject = f"epoch {epoch.number} saved step {value.step}, but rank {rank} of group {group}"
    if not applications and not is_complete(members):
        evidence.counts["unverified_rank_checksums"] += 1
    elif not applications:
        evidence.add_violation("P1", f"{subject} never had checksum {expected[0]}")
    elif stripe and all(application.stripe != stripe for application in applications):
        evidence.add_violation("P7", f"{subject} did not sync stripe {stripe[0]} of {stripe[1]}")
    else:
        evidence.counts["rank_checksums"] += 1


def _check_states(
    evidence: Evidence, promise: Promise, states: dict[tuple[int, int, str], Member], verb: str
) -> None:
    for (step, rank, checksum), member in states.items():
        if all(c.value.checksums[rank] != checksum for c in evidence.commits.get(step, ())):
            text = f"{member} {verb} checksum {checksum} as step {step}, which was never saved"
            evidence.add_violation(promise, text)


def _check_invalid_entries(evidence: Evidence) -> None:
    saving_epochs = {commit.epoch for commits in evidence.commits.values() for commit in commits}
    for member, number in evidence.invalid_entries:
        if number in saving_epochs:
            evidence.add_violation("P2", f"{member} entered epoch {number} with an invalid state")


def _check_inheritance(evidence: Evidence) -> None:
    """Every epoch starts from, or carries, the last step that an earlier epoch saved."""
    last_commits = {
        commit.epoch: commit
        for step in sorted(evidence.commits)
        for commit in evidence.get_commits(step)
    }
    newest: Commit | None = None
    for _, epoch in sorted(evidence.epochs.items()):
        if newest and not (
            newest.value in (epoch.base, epoch.carried)
            or (epoch.base and epoch.base.step > newest.value.step)
        ):
            promise: Promise = "P1"
            if newest in evidence.late_commits:
                promise = "P3"
            elif evidence.epochs[newest.epoch].term != epoch.term:
                promise = "P7"
            evidence.add_violation(
                promise,
                f"epoch {newest.epoch} saved step {newest.value.step}, but epoch {epoch.number} "
                f"starts from step {epoch.base.step if epoch.base else None} without it",
            )
        required_count = min(STRIPE_COPY_COUNT, epoch.min_replicas, len(epoch.groups))
        if len(set(epoch.holders).intersection(epoch.groups)) < required_count:
            text = f"epoch {epoch.number} has holders {epoch.holders}, expected {required_count}"
            evidence.add_violation("P7", text)
        commit = last_commits.get(epoch.number)
        if commit and (newest is None or commit.value.step >= newest.value.step):
            newest = commit


def _check_retention(evidence: Evidence) -> None:
    for kept_steps, log_floor in sorted(evidence.retentions):
        if not any(step >= log_floor for step in evidence.checkpoint_steps & set(kept_steps)):
            evidence.add_violation(
                "P7",
                f"members were told to delete the updates up to step {log_floor} and all "
                f"checkpoints but {kept_steps}, which leaves no complete checkpoint to replay from",
            )
