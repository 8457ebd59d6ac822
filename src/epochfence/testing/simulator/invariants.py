"""Safety checks on what the simulated processes write, send and execute."""

from collections.abc import Collection
from itertools import chain

from msgspec.structs import replace

from epochfence.protocol.adoption import has_same_update
from epochfence.protocol.batch_counts import get_batch_count
from epochfence.protocol.records import (
    NO_STEP,
    STRIPE_COPY_COUNT,
    Acknowledgement,
    BatchLists,
    Claim,
    CommitRecord,
    EpochRecord,
    Fork,
    JobRecord,
    LogRecord,
    Schedule,
    ScheduleRevision,
    Snapshot,
    StepValue,
    Term,
    TermRecord,
    TransferRecord,
    find_newest_revision,
)
from epochfence.protocol.schedule import (
    compute_list_digest,
    find_pending_batches,
    list_quarantined_batches,
)
from epochfence.protocol.service_messages import Refusal, Resize, RollBackJob
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator import data_model
from epochfence.testing.simulator.branches import Branch
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.disk_losses import DiskLosses


class InvariantError(AssertionError):
    def __init__(self, promise: str, text: str) -> None:
        super().__init__(f"{promise}: {text}")


def require(condition: object, promise: str, text: str) -> None:
    if not condition:
        raise InvariantError(promise, text)


def _list_commands(job: JobRecord) -> set[Resize | RollBackJob]:
    """Return the commands whose result `job` is."""
    commands: set[Resize | RollBackJob] = {Resize(job.group_count, job.min_replicas)}
    if job.fork and job.parent_id:
        commands.add(RollBackJob(job.parent_id, job.fork.step, job.fork.skipped_batches))
    return commands


def has_proposed_epoch(log: list[LogRecord], epoch: EpochRecord) -> bool:
    """Return whether `log` has `epoch` from its own term, and not from a later recovery."""
    term = None
    for record in log:
        if isinstance(record, TermRecord):
            term = record.term
        elif record == epoch:
            return term == epoch.term
    return False


class Invariants:
    def __init__(self, settings: QuorumSettings, disks: list[list[Disk]]) -> None:
        self._settings = settings
        self.batch_counts = {settings.batch_counts}
        """The option of each service that has started."""
        self._disks = disks
        """By group and rank."""
        self.commit_count = self._commit_epoch = 0
        self.branch = Branch()
        """That of `last_epoch`."""
        self._branches: dict[Fork | None, Branch] = {None: self.branch}
        self._epoch_branches: dict[int, Branch] = {}
        self._operations: dict[int, set[int]] = {}
        """By epoch, the epochs of the resizes and rollbacks that it descends from."""
        self._saved_commands: set[Resize | RollBackJob] = set()
        """Those under whose result a step was saved."""
        self.requested_commands: set[Resize | RollBackJob] = set()
        self.disk_losses = DiskLosses(settings.min_replicas, disks)
        self.epochs: dict[int, EpochRecord] = {}
        self.last_epoch: EpochRecord | None = None
        self.last_epoch_without_log = 0
        """The last epoch whose service lacked the log that had proposed the previous one."""
        self.flipped_results: set[str] = set()
        """States that an update made of bytes that no verification could cover."""
        self.used_batches: set[int] = set()
        self._ended_transfer_ids: set[str] = set()
        self._acknowledgements: set[tuple[int, Acknowledgement]] = set()
        self._inputs: dict[tuple[int, int], dict[int, BatchLists]] = {}
        """The batch of each contributor, by epoch and step, then by schedule revision."""
        self._revisions: dict[tuple[Term, int, int], ScheduleRevision] = {}
        self._origins: dict[tuple[int, tuple[str, ...]], int] = {}
        """The epoch that reduced an adopted value, by the epoch that carries it."""
        self._is_forced = self._may_lose_steps = False

    @property
    def saved_step(self) -> int:
        return self.branch.saved_step

    @property
    def saved(self) -> dict[int, StepValue]:
        return self.branch.saved

    def get_branch(self, epoch_number: int) -> Branch:
        return self._epoch_branches.get(epoch_number, self.branch)

    def list_unsettled_epochs(self) -> list[EpochRecord]:
        """Return the last epoch that has saved a step, and the later ones."""
        return [epoch for number, epoch in self.epochs.items() if number >= self._commit_epoch]

    def get_schedule(self) -> Schedule:
        """Return the newest one that any member has received."""
        if (epoch := self.last_epoch) is None:
            return Schedule()
        return (find_newest_revision(epoch, self._revisions.values()) or epoch).schedule

    # The documented limits.

    def _list_corrupt_claims(self) -> list[Claim]:
        adopted = self.last_epoch.adopted if self.last_epoch else None
        claims = adopted.claims if adopted else ()
        return [claim for claim in claims if not self.flipped_results.isdisjoint(claim.checksums)]

    def _is_uncompared(self, claim: Claim) -> bool:
        assert self.last_epoch is not None
        return min(len(claim.groups), len(self.last_epoch.groups)) == 1

    def _is_refuted(self, claim: Claim, step: int, groups: Collection[int]) -> bool:
        """Return whether a disk of `groups` has another result of the attempt of `claim`."""
        disks = (self._disks[group][0] for group in claim.groups if group in groups)
        return any(
            synced.order == (claim.epoch, step, claim.attempt)
            and synced.value.checksums != claim.checksums
            for disk in disks
            if (synced := disk.progress.acknowledgement) and disk.membership.has_participated
        )

    def has_binding_corrupt_claim(self, running_groups: Collection[int]) -> bool:
        """Return whether a corrupt state is claimed, and no disk of `running_groups` refutes it."""
        adopted = self.last_epoch.adopted if self.last_epoch else None
        return adopted is not None and any(
            not self._is_refuted(claim, adopted.value.step, running_groups)
            for claim in self._list_corrupt_claims()
        )

    def _has_only_corrupt_acknowledgements(self, step: int) -> bool:
        adopted = self.last_epoch.adopted if self.last_epoch else None
        is_uncompared = any(map(self._is_uncompared, self._list_corrupt_claims()))
        if adopted is None or adopted.value.step != step or not is_uncompared:
            return False
        synced = filter(None, (disks[0].progress.acknowledgement for disks in self._disks))
        return all(acknowledgement.value != self.saved[step] for acknowledgement in synced)

    def _is_unprotected(self, step: int) -> bool:
        return (
            self.disk_losses.tolerated_count < 0
            or step in self.branch.corrupt_steps
            or self._has_only_corrupt_acknowledgements(step)
        )

    def permit_forced_recovery(self) -> None:
        self._is_forced = True

    def permit_history_loss(self) -> None:
        """Let the next epoch abandon any step. Only scripted faults beyond the limits do that."""
        self._is_forced = self._may_lose_steps = True

    def _abandon_steps(self, epoch: EpochRecord) -> None:
        """Continue from the history of `epoch`, the first one after a forced recovery."""
        may_lose_steps, self._is_forced, self._may_lose_steps = self._may_lose_steps, False, False
        if epoch.job.fork_epoch == epoch.number:
            self._forget_epochs(epoch)  # The rollback abandons the steps, not the recovery.
            return
        self.branch = self._branches.get(epoch.job.fork, self.branch)
        kept_step = epoch.base_commit.value.step if epoch.base_commit else NO_STEP
        if epoch.adopted and (value := self.saved.get(kept_step + 1)):
            # An adopted step without claims may still be dropped, which P7 must permit.
            # So must the loss of another result of its update, which a flipped bit causes.
            is_claimed = bool(epoch.adopted.claims) and epoch.adopted.value == value
            is_binding = is_claimed or not self._is_unprotected(value.step)
            kept_step += is_binding and has_same_update(value, epoch.adopted.value)
        commits = filter(None, (disks[0].progress.commit for disks in self._disks))
        steps = (c.value.step for c in commits if self.get_branch(c.epoch) is self.branch)
        known_step = max(steps, default=NO_STEP)
        for step in range(kept_step + 1, self.saved_step + 1):
            is_permitted = may_lose_steps or (self._is_unprotected(step) and step > known_step)
            require(is_permitted, "P7", f"saved step {step} is abandoned")
        self.branch.truncate_steps(kept_step)
        self._forget_epochs(epoch)

    def _is_epoch_forgotten(self, successor: EpochRecord) -> bool:
        """Return whether no disk or saved step has `successor.number` from an earlier term."""
        memories = [disks[0].membership for disks in self._disks]
        synced = [record for memory in memories for record in (memory.epoch, *memory.proposals)]
        numbers = (record.number for record in synced if record and record.term != successor.term)
        newest = max([self._commit_epoch, *numbers])
        lost_count = self.disk_losses.count_lost_epoch_copies(self.epochs[successor.number])
        return lost_count >= successor.job.min_replicas and newest < successor.number

    def _forget_epochs(self, epoch: EpochRecord) -> None:
        """Free the numbers from that of `epoch` on."""
        self.epochs = {number: e for number, e in self.epochs.items() if number < epoch.number}
        self._inputs = {key: value for key, value in self._inputs.items() if key[0] < epoch.number}
        self._origins = {key: old for key, old in self._origins.items() if key[0] < epoch.number}
        self.last_epoch = None

    # What members do.

    def check_epoch_entry(self, name: str, epoch: int, previous_epoch: int) -> None:
        require(epoch > previous_epoch, "P3", f"{name} enters the old epoch {epoch}")

    def check_term(self, name: str, term: Term, previous_term: Term) -> None:
        require(term >= previous_term, "P3", f"{name} returns to the old {term}")

    def check_revision(self, revision: ScheduleRevision) -> None:
        key = (revision.term, revision.epoch, revision.attempt)
        text = f"attempt {revision.attempt} of epoch {revision.epoch} has two schedules"
        require(self._revisions.setdefault(key, revision) == revision, "P3", text)

    def check_participation(self, group: int, participants: Collection[int]) -> None:
        require(group not in participants, "P3", f"group {group} repeats an attempt's all-reduce")

    def check_refusal(self, name: str, refusal: Refusal) -> None:
        require(refusal.is_retryable, "P6", f"{name} got {refusal}")

    def check_snapshot(self, name: str, rank: int, snapshot: Snapshot, state: str) -> None:
        require(snapshot.checksums[rank] == state, "P7", f"{name} cannot pin {snapshot}")

    def check_final_state(self, name: str, rank: int, step: int, state: str) -> None:
        is_saved = any(branch.has_state(step, rank, state) for branch in self._branches.values())
        require(is_saved, "P1", f"{name} finishes without step {step}")

    def check_replay_mismatch(self, name: str, states: Collection[str]) -> None:
        is_explained = not self.flipped_results.isdisjoint(states)
        require(is_explained, "P2", f"{name} replays intact steps to another state")

    def record_inputs(
        self,
        epoch: int,
        step: int,
        batches: BatchLists,
        contributors: Collection[int],
        revision: int = 0,
    ) -> None:
        require(set(batches) == set(contributors), "P1", f"step {step} has contributors {batches}")
        minimum = (self.epochs[epoch].job if epoch in self.epochs else self._settings).min_replicas
        count = sum(map(len, batches.values()))
        is_valid = any(
            count == get_batch_count(counts, step) if counts else len(batches) >= minimum
            for counts in self.batch_counts
        )
        require(is_valid, "P5", f"step {step} has {count} gradients of {len(batches)} groups")
        expected = self._inputs.setdefault((epoch, step), {}).setdefault(revision, batches)
        require(batches == expected, "P8", f"step {step} of epoch {epoch} has two assignments")

    def check_acknowledgement(self, group: int, acknowledgement: Acknowledgement) -> None:
        disk = self._disks[group][0]
        synced = disk.progress.acknowledgement
        is_synced = synced is not None and synced.order >= acknowledgement.order
        require(is_synced, "P7", f"group {group} sent {acknowledgement} before syncing it")
        epoch, revision = disk.membership.epoch, disk.membership.revision
        stored = (epoch.number if epoch else 0, revision.attempt if revision else 0)
        is_stored = stored >= (acknowledgement.epoch, acknowledgement.revision)
        require(
            is_stored, "P8", f"group {group} sent {acknowledgement} before syncing its schedule"
        )
        self._acknowledgements.add((group, replace(acknowledgement, revision=0)))

    def check_contribution(
        self, name: str, epoch: int, rank: int, step: int, position: str
    ) -> None:
        is_current = self.get_branch(epoch).has_state(step - 1, rank, position)
        require(is_current, "P2", f"{name} reduces step {step} without saved step {step - 1}")

    def check_announced_commit(
        self, name: str, epoch: int, value: StepValue, batch_indexes: BatchLists, rank: int = 0
    ) -> None:
        branch = self.get_branch(epoch)
        saved = branch.saved.get(value.step)
        if saved and rank:  # It gets only its own checksums.
            own = (("",) * rank + (c[rank],) for c in (saved.checksums, saved.update_checksums))
            saved = StepValue(saved.step, *own)
        require(saved == value, "P1", f"{name} was told of unsaved {value}")
        if value.step > 0:
            used = branch.saved_batches[value.step]
            require(batch_indexes == used, "P8", f"{name} was told {batch_indexes}, used {used}")

    def check_record(self, record: LogRecord, log: list[LogRecord]) -> None:
        """Check `record` before a service appends it to `log`."""
        if isinstance(record, EpochRecord):
            self._check_epoch(record, log)
        elif isinstance(record, CommitRecord):
            self._check_commit(record)
        elif isinstance(record, TransferRecord) and record.state != "open":
            self._ended_transfer_ids.add(record.transfer_id)

    def check_abort(self, transfer_ids: tuple[str, ...]) -> None:
        unlogged = set(transfer_ids) - self._ended_transfer_ids
        require(not unlogged, "P4", f"the transfers {sorted(unlogged)} end without a record")

    def _check_epoch(self, epoch: EpochRecord, log: list[LogRecord]) -> None:
        states = {r.transfer_id: r.state for r in log if isinstance(r, TransferRecord)}
        require("open" not in states.values(), "P4", f"epoch {epoch.number} with an open transfer")
        previous = next((r for r in reversed(log) if isinstance(r, EpochRecord)), None)
        if is_forced := self._is_forced and self.epochs.get(epoch.number) != epoch:
            self._abandon_steps(epoch)
        if self.epochs.get(epoch.number, epoch) != epoch and self._is_epoch_forgotten(epoch):
            self._forget_epochs(epoch)
        if epoch.number in self.epochs:
            if self.epochs[epoch.number] != epoch:
                raise InvariantError("P3", f"epoch {epoch.number} is reused")
            return
        self._check_configuration(epoch, previous, is_forced)
        if epoch.job.fork_epoch == epoch.number:
            self._check_fork(epoch, previous)
        self._epoch_branches[epoch.number] = self._branches[epoch.job.fork]
        self.epochs[epoch.number] = epoch
        if previous and not has_proposed_epoch(log, previous):
            self.last_epoch_without_log = epoch.number
        self.disk_losses.record_epoch(epoch)
        if epoch.adopted and (value := epoch.adopted.value).step:
            assert previous is not None
            update, number = value.update_checksums, previous.number
            self._origins[epoch.number, update] = self._origins.get((number, update), number)
        if self.last_epoch is None or epoch.number > self.last_epoch.number:
            self.last_epoch, self.branch = epoch, self._branches[epoch.job.fork]

    def _check_configuration(
        self, epoch: EpochRecord, previous: EpochRecord | None, is_forced: bool
    ) -> None:
        job, number = epoch.job, epoch.number
        require(len(epoch.groups) >= job.min_replicas, "P5", f"{epoch.groups} is too small")
        require(max(epoch.groups) < job.group_count, "P5", f"{epoch.groups} has a surplus group")
        old = previous.job if previous else job
        changes = _list_commands(job) - _list_commands(old) - self.requested_commands
        require(is_forced or not changes, "P6", f"nobody has requested {changes}")
        operations = self._operations.get(previous.number, set()) if previous else set()
        operations = operations | ({number} & {job.resize_epoch, job.fork_epoch})
        undone = self._operations.get(self._commit_epoch, set()) - operations
        if is_forced and self.disk_losses.tolerated_count < 0:
            self._operations[self._commit_epoch] = (
                self._operations.get(self._commit_epoch, set()) - undone
            )
        elif undone and number > self._commit_epoch:
            raise InvariantError("P7", f"epoch {number} undoes the epochs {sorted(undone)}")
        self._operations[number] = operations

    def _check_fork(self, epoch: EpochRecord, previous: EpochRecord | None) -> None:
        fork, base = epoch.job.fork, epoch.base_commit
        assert fork and base and previous
        parent = self._branches[previous.job.fork]
        require(parent.saved.get(fork.step) == base.value, "P1", f"{fork} starts at unsaved {base}")
        skipped = {index for bounds in epoch.schedule.skipped for index in range(*bounds)}
        branch = self._branches[fork] = parent.create_fork(fork.step, skipped)
        branch.requested_skips = parent.requested_skips.union(range(*fork.skipped_batches))
        is_valid = skipped == branch.requested_skips - branch.used_batches
        require(is_valid, "P8", f"{fork} skips the batches {sorted(skipped)}")

    def check_confirmation(self, command: Resize | RollBackJob) -> None:
        is_saved = command in self._saved_commands
        require(is_saved, "P7", f"{command!r} is confirmed without a saved step")

    def _check_commit(self, commit: CommitRecord) -> None:
        value, step = commit.value, commit.value.step
        origin = self._origins.get((commit.epoch, value.update_checksums), commit.epoch)
        assignments = self._inputs.get((origin, step), {0: {}})
        batches, branch = assignments[max(assignments)], self.get_branch(commit.epoch)
        if branch.saved.get(step, value) != value:
            raise InvariantError("P1", f"step {step} is saved with two values")
        epoch = self.epochs.get(commit.epoch)
        if step in branch.saved:
            if epoch and epoch.order > branch.saving_epochs[step].order:
                self._check_repeated_commit(commit, epoch, batches)
            return
        require(step == branch.saved_step + 1, "P1", f"step {step} follows {branch.saved_step}")
        assert epoch is not None
        self._check_acknowledgements(commit, epoch, batches)
        branch.saving_epochs[step] = epoch
        if step:
            branch.saved_batches[step] = batches
            self._check_value(branch, value, batches, is_compared=len(epoch.groups) > 1)
        branch.saved[step] = value
        if self._is_rolled_back(step, epoch):
            return  # An old term has received the last acknowledgement late.
        self.commit_count += 1
        self._commit_epoch = commit.epoch
        self._saved_commands |= _list_commands(epoch.job)
        self.disk_losses.record_commit(value, epoch, branch)
        self._check_durability(commit, epoch)

    def _is_rolled_back(self, step: int, epoch: EpochRecord) -> bool:
        """Return whether a fork with a saved step records that it abandons `step` of `epoch`."""
        numbers = self._operations.get(self._commit_epoch, set())
        forks = (fork for fork in self._branches if fork and fork.epoch in numbers)
        return any(f.parent_epoch == epoch.job.fork_epoch and step <= f.parent_step for f in forks)

    def _check_repeated_commit(
        self, commit: CommitRecord, epoch: EpochRecord, batches: BatchLists
    ) -> None:
        """Check a step that a later `epoch` saves again, because its commit record was lost."""
        step, branch = commit.value.step, self.get_branch(commit.epoch)
        self._saved_commands |= _list_commands(epoch.job)
        self._check_acknowledgements(commit, epoch, batches)
        if step and batches != (used := branch.saved_batches[step]):
            # A forced recovery may reach equal bytes from the same batches on other groups.
            is_forced = epoch.job.generation > branch.saving_epochs[step].job.generation
            if not (
                is_forced and sorted(chain(*batches.values())) == sorted(chain(*used.values()))
            ):
                raise InvariantError("P8", f"step {step} used {used}, and then {batches}")
            branch.saved_batches[step] = batches
        branch.saving_epochs[step] = epoch
        self.disk_losses.record_commit(commit.value, epoch, branch)
        self._check_durability(commit, epoch)

    def _check_acknowledgements(
        self, commit: CommitRecord, epoch: EpochRecord, batches: BatchLists
    ) -> None:
        for group in epoch.groups:
            indexes = batches.get(group, ())
            order, first_index = (commit.epoch, commit.attempt), next(iter(indexes), None)
            digest = compute_list_digest(indexes)
            expected = Acknowledgement(commit.value, *order, first_index, list_digest=digest)
            is_acknowledged = (group, expected) in self._acknowledgements
            require(is_acknowledged, "P1", f"group {group} did not send {expected}")

    def _check_value(
        self, branch: Branch, value: StepValue, batches: BatchLists, is_compared: bool
    ) -> None:
        base, step = branch.saved[value.step - 1], value.step
        indexes = list(chain(*batches.values()))
        for rank, state in enumerate(base.checksums):
            gradients = (data_model.compute_gradient(state, batch) for batch in indexes)
            update = data_model.compute_update(step, state, base.update_checksums[rank], gradients)
            is_intact = value.update_checksums[rank] == update
            require(is_intact, "P1", f"step {step} has a wrong update on rank {rank}")
            is_expected = value.checksums[rank] == data_model.apply_update(state, update)
            if not (is_expected or is_compared) and value.checksums[rank] in self.flipped_results:
                branch.corrupt_steps.add(step)
            else:
                require(is_expected, "P1", f"step {step} has a wrong state on rank {rank}")
        for batch_index in indexes:
            require(
                batch_index not in branch.used_batches, "P8", f"batch {batch_index} is repeated"
            )
            is_skipped = batch_index in branch.skipped_batches
            require(not is_skipped, "P8", f"batch {batch_index} is used, but a rollback skips it")
            branch.used_batches.add(batch_index)
        if self._settings.reproducible:
            missing = set(range(max(indexes))) - branch.used_batches - branch.skipped_batches
            require(not missing, "P8", f"step {step} passes over the batches {sorted(missing)}")

    def _count_copies(self, commit: CommitRecord, rank: int) -> list[int]:
        """Return the copy counts of the checkpoint of `commit` and of each later update."""
        checkpoint, step, branch = (
            commit.checkpoint,
            commit.value.step,
            self.get_branch(commit.epoch),
        )
        disks, steps = [group[rank] for group in self._disks], range(checkpoint.step + 1, step + 1)
        parts = (
            checkpoint.checksums[rank],
            *(branch.saved[s].update_checksums[rank] for s in steps),
        )
        return [data_model.count_copies(disks, part) for part in parts]

    def count_saved_copies(self, group: int) -> int:
        """Return the fewest copies of any chunk that the commit record of `group` needs."""
        if (commit := self._disks[group][0].progress.commit) is None:
            return 0
        ranks = range(len(commit.value.checksums))
        return min(min(self._count_copies(commit, r)) for r in ranks)

    def _check_durability(self, commit: CommitRecord, epoch: EpochRecord) -> None:
        step = commit.value.step
        minimum = 1 + self.disk_losses.tolerated_count
        recent_loss_count = self.disk_losses.count_losses_since_epoch(epoch.number)
        newest_minimum = min(STRIPE_COPY_COUNT, len(epoch.holders)) - recent_loss_count
        for rank in range(len(commit.value.checksums)):
            counts = self._count_copies(commit, rank)
            is_durable = min(counts) >= minimum and counts[-1] >= newest_minimum * (len(counts) > 1)
            require(is_durable, "P7", f"step {step} has the copy counts {counts} on rank {rank}")

    def check_pending_batches(self) -> None:
        """A job that continues from the saved step must get exactly the unused batches."""
        consumed = self.branch.used_batches | self.branch.skipped_batches
        used_range = range(max(self.branch.used_batches, default=-1) + 1)
        listed = find_pending_batches(self.get_schedule(), self.saved_step + 1)
        pending = [index for index in listed if index in used_range]
        expected = [index for index in used_range if index not in consumed]
        require(pending == expected, "P8", f"the pending batches are {pending}, not {expected}")

    def check_no_batch_is_skipped(self, window: int) -> None:
        """After a period without faults, only the last `window` batches may be outstanding."""
        expected = set(range(max(self.branch.used_batches, default=0) - window))
        expected -= self.branch.used_batches | self.branch.skipped_batches
        skipped = sorted(expected.difference(list_quarantined_batches(self.get_schedule())))
        require(not skipped, "P8", f"the batches {skipped[:8]} were skipped")
