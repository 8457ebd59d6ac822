"""The simulated operator, who restarts processes, drains groups and forces recoveries."""

import re
from collections.abc import Callable
from typing import TYPE_CHECKING

from msgspec.structs import replace

from epochfence.protocol.records import STRIPE_COPY_COUNT, EpochRecord, Term
from epochfence.protocol.service_messages import CommandResult, Drain, Recover, Refusal
from epochfence.quorum.state.group import Role
from epochfence.testing.simulator.data_model import Disk, count_copies
from epochfence.testing.simulator.invariants import has_proposed_epoch, require
from epochfence.testing.simulator.service import ServiceProcess
from epochfence.testing.simulator.world import Process, connect_processes

if TYPE_CHECKING:
    from epochfence.testing.simulator.job import Job

IRREPRODUCIBLE_REASON = "no group reproduces its checksum"
UPLOAD_ROLLBACK_OFFER = "continues from the upload of step"
LOST_UPDATE_RISK = "which may have been saved"
FOREIGN_DATA_REASON = "belongs to job"
OUTSIDE_REASON = re.compile(r"group=(\d+) is outside 0\.\.")


class Operator(Process):
    def __init__(self, job: "Job") -> None:
        super().__init__(job.world, "operator", "operator")
        self._job = job
        self.drain_results: list[CommandResult] = []
        self.forced_recovery_count = 0
        self.tolerated_fault_force_count = 0
        """The forces after no more disk losses than P7 tolerates. Each contradicts P5 or P7."""
        self.has_forced_recovery = False
        """The command was sent, although its answer may be lost."""
        self.destroyed_groups: set[int] = set()
        self._forced_counts: dict[tuple[str, int, ServiceProcess], int] = {}
        """`forced_recovery_count` at the first stall of each kind, member count and service."""
        self._first_refused_steps: dict[tuple[int, Term], int] = {}

    def _send_command(
        self,
        service: ServiceProcess,
        command: Drain | Recover,
        handle_result: Callable[[CommandResult], None],
    ) -> None:
        if endpoints := connect_processes(self, service):
            service.accept_connection(endpoints[1])
            endpoints[0].on_message = handle_result
            endpoints[0].send_message(command)

    def restart_processes(self, groups: list[int]) -> None:
        """Start a service if none runs, and the members of `groups`, also drained ones."""
        job = self._job
        # A standby creates no job, and a new process may know only the first address.
        if job.has_standbys or not any(job.iter_services()):
            job.start_service(0)
        for group in groups:
            if group < job.size.group_count and group in job.operations.released_groups:
                job.operations.start_group(group)
            for rank, member in enumerate(job.members[group]):
                if member and not member.is_alive and job.invariants.saved_step < job.final_step:
                    member.has_exited_cleanly = False
                job.start_member(group, rank)

    def kill_hung_groups(self) -> None:
        """Do what a launcher does. `restart_processes` then replaces them."""
        for state in filter(None, (service.machine.state for service in self._job.iter_services())):
            for group in (group for group in state.groups if group.role is Role.HUNG):
                members, hello = self._job.members[group.id], group.session.hello
                if hello and members[0] and members[0].process_id == hello.process_id:
                    for member in filter(None, members):
                        member.kill()

    def drain_group(self, group: int, *, force: bool) -> None:
        for service in self._job.iter_services():
            if service.machine.state:
                self._send_command(service, Drain(group, force), self.drain_results.append)

    def force_recovery(self, service: ServiceProcess, accepted_risk: str | None = None) -> None:
        is_tolerated = self._job.invariants.disk_losses.tolerated_count >= 0

        def count_result(result: CommandResult) -> None:
            if result.is_successful and result.risk is not None:
                self.forced_recovery_count += 1
                self.tolerated_fault_force_count += is_tolerated

        self.has_forced_recovery = True
        self._job.invariants.permit_forced_recovery()
        self._job.reductions.clear()  # The numbers of abandoned epochs may be used again.
        self._send_command(service, Recover(True, accepted_risk), count_result)

    def handle_refusal(self, group: int, refusal: Refusal) -> None:
        """Delete the remains of a job that lost more disks than it tolerates and was replaced."""
        job = self._job
        is_job_lost = self.destroyed_groups and job.invariants.disk_losses.tolerated_count < 0
        if is_job_lost and FOREIGN_DATA_REASON in refusal.reason:
            job.power_off_group(group)
            job.disks[group][:] = [Disk() for _ in range(job.group_size)]
        elif not OUTSIDE_REASON.match(refusal.reason):  # `check_sent_refusal` has accepted it.
            job.invariants.check_refusal(f"group {group}", refusal)

    def check_sent_refusal(self, refusal: Refusal) -> None:
        """A resize may add the group before `refusal` arrives, so its index is checked now."""
        if match := OUTSIDE_REASON.match(refusal.reason):
            group, epoch = int(match[1]), self._job.invariants.last_epoch
            records = self._job.list_open_configurations()
            records += [epoch.job] if epoch else []  # A forced recovery may precede the last step.
            if any(group >= record.group_count for record in records):
                return
            if epoch and refusal.saved_progress and not refusal.is_retryable:
                # Another term cannot know of a growth. Its next step would end the process.
                term, step = refusal.saved_progress
                has_advanced = step > self._first_refused_steps.setdefault((group, term), step)
                refusal = replace(refusal, is_retryable=term != epoch.term and not has_advanced)
            self._job.invariants.check_refusal(f"group {group}", refusal)

    def _is_start_recorded(self, epoch: EpochRecord) -> bool:
        """Return whether the disk of a running service or group shows that `epoch` started."""
        job = self._job
        logs = (job.service_disks[job.services.index(service)] for service in job.iter_services())
        known = [job.disks[member.group][0].membership.epoch for member in job.iter_members()]
        known += (record for log in logs for record in log if isinstance(record, EpochRecord))
        return any(record and record.order == epoch.order for record in known)

    def _has_intact_disk(self, group: int, record: EpochRecord) -> bool:
        """Return whether an epoch has admitted the disk, and no fault has replaced it since."""
        job, membership = self._job, self._job.disks[group][0].membership
        is_emptied = group in job.emptied_groups and not membership.has_participated
        if is_emptied or group in job.restored_groups:
            return False
        epoch = job.invariants.last_epoch
        # In an earlier epoch, a disk that only a later proposal names is still an empty one.
        is_known = epoch and (record.order >= epoch.order or self._is_start_recorded(epoch))
        if epoch and is_known and group in epoch.groups:
            # Only a resize waits for the syncs of its new members. An empty disk learns
            # `membership.epoch` from any later proposal, so that field shows no admission.
            is_resize = epoch.number == epoch.job.resize_epoch
            if (
                is_resize
                or membership.member_epoch == epoch.number
                or epoch in membership.proposals
            ):
                return True
        return membership.has_participated_in(record.job, group)

    def _has_proposing_log(self, service: ServiceProcess, epoch: EpochRecord) -> bool:
        log = self._job.service_disks[self._job.services.index(service)]
        return has_proposed_epoch(log, epoch)

    def _recovers_without_log(self, service: ServiceProcess) -> bool:
        """Return whether `service` recovers, and its disk did not start the newest known epoch."""
        job, state = self._job, service.machine.state
        if not service.is_alive or (state and state.is_recovered):
            return False
        log = job.service_disks[job.services.index(service)]
        known = [job.disks[member.group][0].membership.epoch for member in job.iter_members()]
        known += (record for record in log if isinstance(record, EpochRecord))
        epoch = max(filter(None, known), key=lambda record: record.order)
        return not self._has_proposing_log(service, epoch)

    def _may_hide_epoch(
        self, record: EpochRecord, service: ServiceProcess, *, lacks_log: bool
    ) -> bool:
        """Return whether the absent groups, the lost disks and the old ones could be a quorum.

        One restarted disk may be old, or with `lacks_log` all of them.
        """
        job, groups = self._job, set(range(record.job.group_count))
        running = groups & {member.group for member in job.iter_members()}
        intact = {group for group in running if self._has_intact_disk(group, record)}
        restored = running & job.restored_groups
        old = {g for g in restored if job.disks[g][0].membership.has_participated_in(record.job, g)}
        copies = {g for g in running if job.disks[g][0].is_copy and not job.has_current_disk(g)}
        copies &= intact | old
        if copies and groups != intact:
            # Only one of them is half a vote.
            counted = min(copies.intersection(record.groups) or copies)
            intact, old = intact - copies, old - copies | {counted}
        restarted = {group for group in intact if not job.has_current_disk(group)}
        is_started = job.invariants.epochs.get(record.number) == record
        if lacks_log and intact != groups:
            current = intact - restarted
            is_resize_proposal = not is_started and record.number == record.job.resize_epoch
            has_proof = (
                len(groups - current) < record.job.min_replicas
                or current.issuperset(record.groups)
                or (is_resize_proposal and not current.isdisjoint(record.groups))
            )
            if not has_proof:
                return True
        may_have_old_disk = running != groups and not old and bool(restarted)
        has_member = len(intact.intersection(record.groups)) > may_have_old_disk
        if has_member and record.number == record.job.resize_epoch and not is_started:
            return False
        wins_tie = running == groups and service.service_id == record.term.service_id
        if len(running) < record.job.min_replicas:
            return True
        voter_count = len(intact) - may_have_old_disk
        has_majority = voter_count + len(intact | old) > len(groups)
        has_majority |= wins_tie and 2 * len(intact) == len(groups)
        has_majority |= running == groups and job.has_exclusive_service
        return not has_majority or len(groups) - voter_count >= record.job.min_replicas

    def _is_proof_destroyed(self, service: ServiceProcess) -> bool:
        """Return whether the running groups' disks may lack a started epoch."""
        job = self._job
        if not (records := job.list_open_records()):
            return bool(self.destroyed_groups)
        running = {member.group for member in job.iter_members()}
        if not any(job.disks[group][0].membership.epoch for group in running):
            return len(running) < len(job.members)  # A new job needs every group.
        commits = filter(None, (job.disks[group][0].progress.commit for group in running))
        if all(commit.epoch < records[0].number for commit in commits):
            # No running group knows that a resize has saved a step.
            numbers = (each.number for each in records[0].predecessors)
            records += filter(None, map(job.invariants.epochs.get, numbers))
        is_first_start = not job.invariants.saved and len(running) == len(job.members)
        lacks_log = self._recovers_without_log(service)
        return not is_first_start and any(
            self._may_hide_epoch(record, service, lacks_log=lacks_log) for record in records
        )

    def _is_update_destroyed(self, service: ServiceProcess) -> bool:
        """Return whether the running groups may lack the update of a step that may be saved."""
        invariants = self._job.invariants
        if self.destroyed_groups and invariants.disk_losses.tolerated_count < 0:
            return True
        adopted = epoch.adopted if (epoch := invariants.last_epoch) else None
        if adopted is None or adopted.value.step <= invariants.saved_step:
            return False
        # Only one disk, which may be old, shows that this step is unsaved.
        running = {member.group for member in self._job.iter_members()}
        disks = self._job.disks
        has_missing_chunk = any(
            not count_copies((disks[group][rank] for group in running), checksum)
            for rank, checksum in enumerate(adopted.value.checksums)
        )
        for claim in adopted.claims:
            # A possible copy refutes no claim while one of its disks is absent or empty.
            order = (claim.epoch, adopted.value.step, claim.attempt)
            leader_disks = [disks[group][0] for group in running.intersection(claim.groups)]
            lacks_log = invariants.last_epoch_without_log > claim.epoch
            copies = (disk for disk in leader_disks if disk.is_copy or lacks_log)
            records = (disk.progress.acknowledgement for disk in copies)
            has_refuting_copy = any(r is None or r.order < order for r in records)
            has_all_disks = all(
                group in running and 0 < disks[group][0].membership.first_epoch <= claim.epoch
                for group in claim.groups
            )
            if has_missing_chunk and has_refuting_copy and not has_all_disks:
                return True
        if epoch and adopted.value.step == 0 and set(epoch.groups) - running:
            # No epoch starts without step 0, so no record names the refuting group.
            members = running.intersection(epoch.groups)
            lacking = [group for group in members if not disks[group][0].progress.acknowledgement]
            refuting = [group for group in lacking if disks[group][0].membership.has_participated]
            refuting = [group for group in refuting if not disks[group][0].is_copy]
            # One restarted disk may be old, or without the proposing log all of them.
            may_be_old = len(refuting) <= 1 or not self._has_proposing_log(service, epoch)
            may_be_old &= not any(map(self._job.has_current_disk, refuting))
            if has_missing_chunk and may_be_old and 0 < len(lacking) < STRIPE_COPY_COUNT:
                return True
        return any(c.refuting_group is not None and set(c.groups) - running for c in adopted.claims)

    def _promote_standby(self, service: ServiceProcess) -> None:
        services = list(self._job.iter_services())
        is_required = self._is_proof_destroyed(service)
        if is_required and service in services[:1] and not any(s.machine.state for s in services):
            self._send_command(service, Recover(take_over=True), lambda _: None)

    def resolve_stall(self, service: ServiceProcess) -> None:
        """Intervene only if the faults explain this kind of stall, and once until a restart."""
        invariants = self._job.invariants

        def handle_diagnosis(result: CommandResult) -> None:
            if service.machine.state is None:
                self._promote_standby(service)
            # A rollback to the upload abandons saved steps, so this operator waits for the disks.
            if result.risk is None or UPLOAD_ROLLBACK_OFFER in result.text:
                return
            if IRREPRODUCIBLE_REASON in result.text:
                running = {member.group for member in self._job.iter_members()}
                kind, is_required = "corrupt claim", invariants.has_binding_corrupt_claim(running)
            elif LOST_UPDATE_RISK in result.risk:
                kind, is_required = "lost update", self._is_update_destroyed(service)
            else:
                kind, is_required = "lost proof", self._is_proof_destroyed(service)
            if is_required:
                key = (kind, len(self._job.members_by_address), service)
                first_count = self._forced_counts.setdefault(key, self.forced_recovery_count)
                is_first = first_count == self.forced_recovery_count
                require(is_first, "P5", f"a {kind} needs a second forced recovery")
                self.force_recovery(service, result.risk)

        self._send_command(service, Recover(), handle_diagnosis)
