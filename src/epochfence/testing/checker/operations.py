"""Resizes and rollbacks. The promises about steps hold for each job id and its ancestors."""

import math
from collections import Counter
from itertools import pairwise

from epochfence.testing.checker.evidence import Epoch, Evidence
from epochfence.testing.checker.messages import Resize, RollBackJob


def _list_rollback_commands(evidence: Evidence, epoch: Epoch) -> list[RollBackJob]:
    """Return the commands that can have caused the fork of `epoch`."""
    if (fork := epoch.fork) is None:
        return []
    number = fork.parent_id_offset + fork.parent_epoch
    parent_id = f"{epoch.job_id}-r{number}" if number else epoch.job_id
    commands = (c for _, c in evidence.operations if isinstance(c, RollBackJob))
    return [c for c in commands if (c.job_id, c.step) == (parent_id, fork.step)]


class Branch:
    """The steps of one job id, with those that it has inherited."""

    def __init__(self, evidence: Evidence, fork_epoch: int) -> None:
        self._evidence, self.fork_epoch = evidence, fork_epoch
        self.epochs = [e for _, e in sorted(evidence.epochs.items()) if e.fork_epoch == fork_epoch]
        self.last_steps: dict[int, float] = {fork_epoch: math.inf}
        """By the fork epoch of each ancestor."""
        forks = {epoch.fork_epoch: epoch.fork for epoch in evidence.epochs.values()}
        while (fork := forks.get(fork_epoch)) and fork.parent_epoch not in self.last_steps:
            self.last_steps[fork.parent_epoch] = min(fork.step, self.last_steps[fork_epoch])
            fork_epoch = fork.parent_epoch

    def has_step(self, epoch_number: int, step: int) -> bool:
        epoch = self._evidence.epochs.get(epoch_number)
        return step <= self.last_steps.get(epoch.fork_epoch if epoch else 0, -math.inf)

    def select_evidence(self) -> Evidence:
        view = self._evidence.select_steps(self.has_step)
        view.counts = Counter()
        view.epochs = {n: e for n, e in view.epochs.items() if self.has_step(n, e.first_step - 1)}
        view.revisions = {
            number: [r for r in revisions if self.has_step(number, r.schedule.first_step - 1)]
            for number, revisions in view.revisions.items()
        }
        return view

    def check_skipped_batches(self, batches: list[dict[int, tuple[int, ...]]]) -> None:
        """Exactly the batches that the operator named are left out."""
        evidence = self._evidence
        ancestors = {
            e.fork_epoch: e for e in evidence.epochs.values() if e.fork_epoch in self.last_steps
        }
        commands = (c for e in ancestors.values() for c in _list_rollback_commands(evidence, e))
        named = {command.skipped_batches for command in commands}
        requested = sorted(named | evidence.inherited_skipped_batches)
        for epoch in self.epochs:
            records = (epoch.record, *evidence.revisions.get(epoch.number, ()))
            for index, end in {each for record in records for each in record.schedule.skipped}:
                for start, stop in requested:
                    index = stop if start <= index < stop else index
                if index < end:
                    text = f"epoch {epoch.number} skips batch {index}, which no rollback named"
                    evidence.add_absence("P8", text)
        if self.epochs and (own_commands := _list_rollback_commands(evidence, self.epochs[0])):
            rows = batches[own_commands[0].step + 1 :]
            used = [index for row in rows for indexes in row.values() for index in indexes]
            ranges = [range(*command.skipped_batches) for command in own_commands]
            if all(any(index in skipped for index in used) for skipped in ranges):
                text = (
                    f"was to skip batches {ranges[0].start} to {ranges[0].stop - 1}, but saved one"
                )
                evidence.add_violation("P8", f"the rollback of epoch {self.fork_epoch} {text}")


def _list_saving_epochs(evidence: Evidence) -> list[Epoch]:
    numbers = {commit.epoch for commits in evidence.commits.values() for commit in commits}
    return [evidence.epochs[number] for number in sorted(numbers & evidence.epochs.keys())]


def list_branches(evidence: Evidence) -> list[Branch]:
    """The last one has saved the newest step."""
    fork_epochs = {0, *(epoch.fork_epoch for epoch in evidence.epochs.values())}
    newest = [epoch.fork_epoch for epoch in _list_saving_epochs(evidence)[-1:]]
    return [Branch(evidence, n) for n in sorted(fork_epochs, key=lambda n: (n in newest, n))]


def _check_rollback(evidence: Evidence, epoch: Epoch) -> None:
    assert epoch.fork is not None
    subject = f"epoch {epoch.number} rolled back to step {epoch.fork.step}"
    if not _list_rollback_commands(evidence, epoch):
        evidence.add_absence("P7", f"{subject} without an operator's command")
    if epoch.number == epoch.fork_epoch:
        base, parent = epoch.record.base_commit, Branch(evidence, epoch.fork.parent_epoch)
        if not (
            base
            and base.value.step == epoch.fork.step
            and parent.has_step(base.epoch, base.value.step)
        ):
            evidence.add_violation("P1", f"{subject}, but does not start from that saved step")


def check_operations(evidence: Evidence, branches: list[Branch]) -> None:
    for branch in branches:
        if branch.fork_epoch:
            _check_rollback(evidence, branch.epochs[0])
    ancestors = {branch.fork_epoch: branch.last_steps.keys() for branch in branches}
    for earlier, later in pairwise(_list_saving_epochs(evidence)):
        if earlier.fork_epoch not in ancestors[later.fork_epoch]:
            text = f"saved steps of a history that epoch {earlier.fork_epoch} had abandoned"
            evidence.add_violation("P3", f"epoch {later.number} {text}")
    commands = {command for _, command in evidence.operations}
    sizes: set[tuple[int, Resize]] = set()
    for number, epoch in sorted(evidence.epochs.items()):
        generation, size = (
            epoch.record.job.generation,
            Resize(epoch.group_count, epoch.min_replicas),
        )
        # A new job and a forced recovery take the size from the service's options.
        if epoch.base is None or all(generation != known for known, _ in sizes):
            sizes.add((generation, size))
        elif (generation, size) not in sizes and size not in commands:
            text = f"has groups={size.group_count} and min_replicas={size.min_replicas}"
            evidence.add_absence("P5", f"epoch {number} {text} without an operator's command")
        if max(epoch.groups, default=0) >= epoch.group_count:
            text = f"has group {max(epoch.groups)}, outside its {epoch.group_count} groups"
            evidence.add_violation("P3", f"epoch {number} {text}")
