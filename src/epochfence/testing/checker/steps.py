"""Checks of saved steps across processes: P1, P2 and P7."""

import math
from collections import Counter, defaultdict
from itertools import accumulate, pairwise

from epochfence.testing.checker.completeness import report_missing_record
from epochfence.testing.checker.evidence import Commit, Epoch, Evidence, Member
from epochfence.testing.checker.messages import Stripe
from epochfence.testing.checker.report import PROMISE_TITLES, Promise

STRIPE_COPY_COUNT = 3


def check_steps(evidence: Evidence) -> None:
    steps = sorted(evidence.commits)
    for previous, step in pairwise([-1, *steps]):
        if step != previous + 1:
            text = f"step {step} was saved, but no file has steps {previous + 1} to {step - 1}"
            evidence.add_gap(tuple(PROMISE_TITLES), text)
    valid_commits: dict[Epoch, list[Commit]] = defaultdict(list)
    for step in steps:
        commits = evidence.get_commits(step)
        if len({commit.value for commit in commits}) > 1:
            epochs = sorted({commit.epoch for commit in commits})
            text = f"step {step} was saved with different results, in epochs {epochs}"
            evidence.add_violation("P1", text)
        for commit in commits:
            if epoch := _find_saving_epoch(evidence, commit):
                valid_commits[epoch].append(commit)
    for group in evidence.load_groups({g for epoch in valid_commits for g in epoch.groups}):
        for epoch, commits in valid_commits.items():
            if group in epoch.groups:
                _check_group(evidence, commits, epoch, group)
    _check_inheritance(evidence)


def _check_follower_commits(evidence: Evidence) -> None:
    for (step, epoch, rank, result), member in evidence.follower_commits.items():
        commits = evidence.commits.get(step, ())
        values = (commit.value for commit in commits if commit.epoch == epoch)
        saved = {(value.checksums[rank], value.update_checksums[rank]) for value in values}
        if result not in saved:
            text = f"{member} was told that epoch {epoch} saved step {step} with checksums {result}"
            (evidence.add_violation if commits else evidence.add_absence)("P1", text)


def check_used_states(evidence: Evidence) -> None:
    _check_follower_commits(evidence)
    _check_states(evidence, "P1", evidence.announced_states, "told its program of")
    _check_states(evidence, "P2", evidence.verified_states, "used")
    _check_invalid_entries(evidence)


def _find_saving_epoch(evidence: Evidence, commit: Commit) -> Epoch | None:
    """Report a missing epoch or a malformed `commit`, and return None for either."""
    epoch = evidence.epochs.get(commit.epoch)
    if epoch is None:
        text = f"steps were saved in epoch {commit.epoch}, which no file has"
        evidence.add_gap(tuple(PROMISE_TITLES), text)
        return None
    if {len(commit.value.checksums), len(commit.value.update_checksums)} != {epoch.group_size}:
        text = f"saved step {commit.value.step} lacks one checksum for each of {epoch.group_size}"
        evidence.add_violation("P1", f"{text} ranks")
        return None
    return epoch


def _check_erasure_code(evidence: Evidence, epoch: Epoch) -> None:
    """Each symbol of a row needs its own disk, and the loss of a domain may take only one."""
    if (data_count := epoch.record.data_count) == 1:
        return
    subject, holders = f"epoch {epoch.number} has rows of {data_count} chunks", set(epoch.holders)
    if not 1 < data_count <= len(holders) - (STRIPE_COPY_COUNT - 1):
        evidence.add_violation("P7", f"{subject} and two parities on {len(holders)} holders")
    counts = Counter(
        prefix
        for path, groups in epoch.record.failure_domains.items()
        for prefix in accumulate(path.split("/"), "{}/{}".format)
        for _ in holders.intersection(groups)
    )
    if shared := sorted(domain for domain, count in counts.items() if 1 < count < len(holders)):
        evidence.add_violation("P7", f"{subject}, but several holders in domain {shared[0]}")


def _check_group(evidence: Evidence, commits: list[Commit], epoch: Epoch, group: int) -> None:
    stripe_index = {holder: index for index, holder in enumerate(epoch.holders)}.get(group)
    for commit in commits:
        data_count = epoch.record.data_count if commit.value.step else 1
        stripe = None
        if stripe_index is not None:
            stripe = Stripe(stripe_index, len(epoch.holders), data_count)
        _check_acknowledgement(evidence, commit, epoch, group)
        acknowledged_at = _find_acknowledgement_time(evidence, commit, epoch, group)
        for rank in range(epoch.group_size):
            _check_application(evidence, commit, epoch, group, rank, stripe, acknowledged_at)


def _check_acknowledgement(evidence: Evidence, commit: Commit, epoch: Epoch, group: int) -> None:
    leaders, step = evidence.find_participants(epoch, group, 0), commit.value.step
    sent = next(filter(None, (leader.find_acknowledgement(commit) for leader in leaders)), None)
    if sent is None:
        text = (
            f"epoch {epoch.number} saved step {step} without an equal acknowledgement from "
            f"group {group}"
        )
        others = (s for m in leaders for s in m.acknowledgements.get((epoch.number, step), ()))
        if any(other.attempt == commit.attempt for other in others):
            evidence.add_violation("P1", text)
        else:
            evidence.counts["unverified_acknowledgements"] += 1
            report_missing_record(evidence, epoch, step, group, 0, text)
        return
    evidence.counts["acknowledgements"] += 1
    for term, time in evidence.commit_logs.get(commit, ()):
        if term and term < sent.term:
            text = f"old term {term} logged step {step}, which was acknowledged to term {sent.term}"
            evidence.add_violation("P3", text)
        elif time < sent.time and evidence.has_one_clock:
            text = f"step {step} was logged as saved before group {group} acknowledged it"
            evidence.add_violation("P1", text)


def _check_application(
    evidence: Evidence,
    commit: Commit,
    epoch: Epoch,
    group: int,
    rank: int,
    stripe: Stripe | None,
    acknowledged_at: float,
) -> None:
    members, value = evidence.find_participants(epoch, group, rank), commit.value
    recorded = [a for m in members for a in m.applications.get((epoch.number, value.step), ())]
    equal = [application for application in recorded if application.has_result(value, rank)]
    applications = [
        a for a in equal if commit.attempt is None or a.attempt in (None, commit.attempt)
    ]
    subject = f"epoch {epoch.number} saved step {value.step}, but rank {rank} of group {group}"
    if not applications:
        text = f"{subject} never had checksum {value.checksums[rank]}"
        if equal:
            text = f"{subject} applied the update of attempt {equal[0].attempt}"
            text += f", expected {commit.attempt}"
        if any((application.attempt or 0) >= (commit.attempt or 0) for application in recorded):
            evidence.add_violation("P1", text)
        else:
            evidence.counts["unverified_rank_checksums"] += 1
            report_missing_record(evidence, epoch, value.step, group, rank, text)
    elif stripe and all(application.stripe != stripe for application in applications):
        text = f"{subject} did not sync stripe {stripe.index} of {stripe.count}"
        evidence.add_violation("P7", text)
    elif acknowledged_at < applications[0].time:
        evidence.add_violation("P1", f"{subject} synced it after the group's acknowledgement")
    elif all(a.gradient and not a.gradient.is_intact for a in applications):
        evidence.add_violation("P2", f"{subject} did not verify the state behind its gradient")
    else:
        evidence.counts["rank_checksums"] += 1


def _find_acknowledgement_time(
    evidence: Evidence, commit: Commit, epoch: Epoch, group: int
) -> float:
    """Return that of the group's first one, or infinity if no time can be compared."""
    leaders = evidence.find_participants(epoch, group, 0) if evidence.has_one_clock else []
    sent = (leader.find_acknowledgement(commit) for leader in leaders)
    return min((each.time for each in sent if each), default=math.inf)


def _check_states(
    evidence: Evidence, promise: Promise, states: dict[tuple[int, int, str], Member], verb: str
) -> None:
    for (step, rank, checksum), member in states.items():
        if all(c.value.checksums[rank] != checksum for c in evidence.commits.get(step, ())):
            text = f"{member} {verb} checksum {checksum} as step {step}, which was never saved"
            if step in evidence.commits:
                evidence.add_violation(promise, text)
            else:
                evidence.add_absence(promise, text)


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
            newest.value in (epoch.base, epoch.adopted)
            or (newest.value.step and epoch.has_adopted(newest.value))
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
        _check_erasure_code(evidence, epoch)
        commit = last_commits.get(epoch.number)
        if commit and (newest is None or commit.value.step >= newest.value.step):
            newest = commit
