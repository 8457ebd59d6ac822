"""The quorum service's state machine: messages and time in, effects out."""

from collections.abc import Iterable

from epochfence.protocol import service_messages as messages
from epochfence.protocol.inputs import Declaration
from epochfence.protocol.records import (
    LogRecord,
    Term,
    TermRecord,
    TransferRecord,
)
from epochfence.protocol.service_messages import Hello, Refusal, ToService
from epochfence.protocol.status import LeaveCause, Status
from epochfence.protocol.stripe_sources import OfferStripes, StripeOffer
from epochfence.protocol.uploads import ExportLocation, StripeUploaded
from epochfence.quorum import status
from epochfence.quorum.admission import (
    initial_state,
    inputs,
    job_settings,
    layouts,
    sessions,
    voters,
)
from epochfence.quorum.effects import Close, Effect, Fenced, IndexResult, Probe, Send
from epochfence.quorum.epochs import boundary, membership, operations
from epochfence.quorum.epochs.removal import require_epoch_change, suspend_storage
from epochfence.quorum.failover import forced_recovery, provisional_heals, recovery
from epochfence.quorum.failures import detector, links
from epochfence.quorum.lifecycle import departures, last_step, stages, stopping
from epochfence.quorum.lifecycle.orphans import OrphanDetector, ParkedRanks
from epochfence.quorum.replication import checkpoints, restore_points, transfers
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.state import Counter, Group, JobState
from epochfence.quorum.state.group import Role
from epochfence.quorum.state.voters import Voter
from epochfence.quorum.steps import commit, quarantine, rejections, speeds
from epochfence.quorum.steps.audit import handle_audit_report, recover_audit_failures
from epochfence.quorum.store import coordinator as store
from epochfence.quorum.store import exports, resuming, seal
from epochfence.quorum.store.stripes import handle_uploaded_stripe

TICK_SECONDS = 0.02
TICK_SECONDS_PER_GROUP = 2e-5
STEADY_TICK_SECONDS_PER_GROUP = 3e-4
MAX_STEADY_TICK_SECONDS = 0.3
PAUSE_SECONDS = 0.4
OUTAGE_SECONDS = 1.0
PING_SECONDS = 0.5
STATUS_CACHE_SECONDS_PER_GROUP = 2e-4
NO_STORAGE_RETRY_SECONDS = 2.0
_SESSION_MESSAGES = (Declaration, messages.GroupBroken, messages.Superseded)
_ATTEMPT_MESSAGES = (
    messages.ReduceFailed,
    messages.GradientRejected,
    messages.UpdateAbsent,
    messages.AuditReport,
)


def _is_steady(state: JobState) -> bool:
    """Return whether this term saves steps, and no failure or epoch change is being handled."""
    change = state.change
    is_changing = change.causes or change.hold or change.proposal or state.adopted
    return bool(state.history.commit_times) and not (is_changing or state.suspicion.suspects)


class QuorumMachine:
    """Call `advance` at `wake_at`, and execute `take_effects` after every call."""

    def __init__(
        self,
        settings: QuorumSettings,
        log: Iterable[LogRecord],
        service_id: int,
        now: float,
        clock_offset: float = 0.0,
    ) -> None:
        self._clock_offset = clock_offset
        self._sessions: dict[int, Group] = {}
        self._parked: ParkedRanks = {}
        self._orphans = OrphanDetector()
        self._ping: tuple[float, str | None] = (now, None)
        self._announcement: tuple[str | None, Term, int] | None = None
        """The last ping's reason, and the term and directory version of its receivers."""
        self._status: tuple[float, Status] | None = None
        self._start_term(settings, list(log), Term(0, service_id), now)

    def _start_term(
        self, settings: QuorumSettings, log: list[LogRecord], lower: Term, now: float
    ) -> None:
        counters = [lower.counter, *(r.term.counter for r in log if isinstance(r, TermRecord))]
        term = Term(max(counters) + 1, lower.service_id)
        self.state = state = JobState(settings, term, log, now, self._clock_offset)
        previous = state.history.term_record
        record = TermRecord(term, previous.log_id or term.service_id, previous.conflict)
        state.history.set_term_record(record)
        state.append_record(record)
        transfers.restore_transfers(state, (r for r in log if isinstance(r, TransferRecord)))

    def get_current_records(self) -> list[LogRecord]:
        """Return the records from which a later term of this process starts."""
        state = self.state
        records = [
            state.history.term_record,
            state.epoch,
            state.history.logged_revision,
            state.history.logged_commit,
            *(group.heal.transfer for group in state.groups),
        ]
        return list(filter(None, records))

    def _raise_term(self, observed: Term) -> None:
        old = self.state
        lower = Term(observed.counter, old.term.service_id)
        self._start_term(old.options, self.get_current_records(), lower, old.now)
        self.state.inherit_from(old)
        if old.store.is_shutting_down:
            self.start_shutdown()
        commands = [
            connection for group in old.groups for connection in group.departure.drain_connections
        ]
        if old.operation and old.operation.connection is not None:
            commands.append(old.operation.connection)
        readers = [*old.readers.leases, *old.readers.scheduled_leases]
        for connection in [*self._sessions, *old.voters.list_connections(), *readers, *commands]:
            self.state.add_effect(Close(connection))
        self._sessions.clear()

    @property
    def wake_at(self) -> float:
        return self.state.wake_at

    def take_effects(self) -> list[Effect]:
        return self.state.take_effects()

    def get_status(self) -> Status:
        """Return a status that is cached for longer in larger jobs, so watching costs little."""
        state = self.state
        max_age = STATUS_CACHE_SECONDS_PER_GROUP * state.group_limit
        if self._status is None or state.now - self._status[0] >= max_age:
            self._status = (state.now, status.create_status(state))
        return self._status[1]

    def start_shutdown(self) -> None:
        """Save no further step of a job with a store, and upload the last one."""
        self.state.store.start_shutdown(self.state.now)
        self.state.request_advance()

    def count_refusal(self) -> None:
        self.state.count_events(Counter.REFUSED_CONNECTIONS)

    def _set_time(self, now: float) -> JobState:
        state = self.state
        elapsed = now - state.now
        state.set_time(now)
        if elapsed > PAUSE_SECONDS:
            state.count_events(Counter.SERVICE_PAUSES)
            detector.subtract_pause(state, elapsed)
            if elapsed > OUTAGE_SECONDS and state.get_members():
                state.add_incident("stall", f"the quorum service was paused for {elapsed:.1f} s")
        return state

    def advance(self, now: float) -> None:
        state = self._set_time(now)
        tick_seconds = TICK_SECONDS + TICK_SECONDS_PER_GROUP * len(state.groups)
        # An advance visits every group, and a job that only saves steps does not depend on it.
        steady_seconds = STEADY_TICK_SECONDS_PER_GROUP * len(state.groups)
        state.start_advance(max(tick_seconds, min(steady_seconds, MAX_STEADY_TICK_SECONDS)))
        if not state.is_recovered and recovery.try_recover(state):
            self._finish_recovery(state)
        if not state.is_recovered:
            provisional_heals.advance_heals(state)
        else:
            resuming.review_lost_disks(state)
            job_settings.record_settings(state)
            detector.detect_failures(state)
            if state.attempt.retry_at is not None:  # Different layouts fail the all-reduce.
                layouts.check_members(state)
            rejections.revise_schedule(state)
            commit.retry_failed_attempt(state)
            commit.review_results(state)
            inputs.review_declarations(state)
            initial_state.choose_initial_state(state)
            membership.review_adopted_step(state)
            stopping.advance_stop(state)
            stages.advance_stages(state)
            operations.advance_operation(state)
            last_step.advance_shutdown(state)
            boundary.resolve_hold(state)
            membership.advance_membership(state)
            commit.try_commit(state)
            speeds.sample_step(state)
            checkpoints.advance_checkpoints(state)
            restore_points.advance_repairs(state)
            if not initial_state.is_replacement_pending(state):
                transfers.advance_transfers(state)
            if state.readers.take_source_change():
                transfers.renew_leases(state)
            if state.history.rollback and state.run_end.is_stop_pending and state.operation:
                operations.fail_operation(state, operations.RUN_ENDED_REASON)
                self._raise_term(state.term)  # The recovery returns to the parent's last step.
                return
            departures.advance_departures(state)
        exports.advance_exports(state)
        store.advance_store(state)
        state.store.set_last_step(last_step.create_last_step_status(state))
        if required_term := store.find_required_term(state):
            self._raise_term(required_term)
            return
        self._orphans.release_orphans(state, self._parked)
        if now - self._ping[0] >= PING_SECONDS:
            self._send_ping(state)
        if not _is_steady(state):
            state.has_reached(now + tick_seconds)

    def _finish_recovery(self, state: JobState) -> None:
        store.finish_recovery(state)
        recover_audit_failures(state)
        detector.start_grace_period(state, is_takeover=state.recovery.is_automatic)
        if state.commit:
            state.run_end.recover_run(state.commit)
        positions = provisional_heals.finish_heals(state)
        for group in state.groups:
            if group.has_reported:
                sessions.synchronize_group(state, group)
        voters.synchronize_voters(state)
        for group, position in positions:
            if group.is_learner:
                self._handle_group_message(state, group, position)

    def _send_ping(self, state: JobState) -> None:
        stall = status.find_stall(state)
        reason = stall[1] if stall else None
        if reason != self._ping[1]:
            state.add_notice(f"stalled: {reason}" if reason else "no longer stalled")
        self._ping = (state.now, reason)
        # A recent commit's directive replaces the ping of a member that knows the reason.
        announcement = (reason, state.term, state.readers.directory_version)
        is_implied = announcement == self._announcement and bool(
            state.history.commit_times
            and state.now - state.history.commit_times[-1] < PING_SECONDS / 2
        )
        self._announcement = announcement
        connections = tuple(
            g.session.connection
            for g in state.groups
            if g.session.connection is not None
            and not (is_implied and g.is_member and g.session.report)
        )
        state.add_effect(Send(connections, messages.Ping(reason)))
        state.send_to_voters(messages.Ping(reason))

    def handle_disconnect(self, connection: int, now: float) -> None:
        state = self._set_time(now)
        state.readers.end_lease(connection)
        group = self._sessions.pop(connection, None)
        if voter := state.voters.find_by_connection(connection):
            voters.close_session(state, voter.hello.group)
        elif group is None:
            operations.handle_disconnect(state, connection)
            for parked in self._parked.values():
                parked.pop(connection, None)
        elif group.session.connection == connection and group.session.hello:
            sessions.close_session(state, group)
            state.add_effect(
                Probe(group.id, group.session.hello.process_id, group.session.hello.address)
            )

    def handle_index_result(self, result: IndexResult, now: float) -> None:
        store.handle_index_result(self._set_time(now), result)

    def handle_death(self, group_id: int, process_id: int, now: float) -> None:
        state = self._set_time(now)
        group = state.groups[group_id]
        if (
            group.session.connection is None
            and group.session.hello
            and group.session.hello.process_id == process_id
        ):
            sessions.end_incarnation(
                state, group, "lost rank 0: its process exited", 0, has_exited=True
            )

    def handle_message(self, connection: int, message: ToService, now: float) -> None:
        state = self._set_time(now)
        group = self._sessions.get(connection)
        if type(message) is OfferStripes:
            transfers.handle_offers(state, message)
        elif group is None and (voter := state.voters.find_by_connection(connection)):
            self._handle_voter_message(state, voter, message)
        elif group is None:
            self._handle_first_message(state, connection, message)
        elif type(message) is messages.Heartbeat and group.session.connection == connection:
            self._handle_heartbeat(state, group, message)
        elif group.session.connection != connection:
            state.count_events(Counter.STALE_MESSAGES)
        elif not self._is_current(state, group, message):
            if provisional_heals.is_provisional_learner(state, group):
                provisional_heals.handle_message(state, group, message)
            else:
                state.count_events(Counter.STALE_MESSAGES)
        elif type(message) is messages.Acknowledge:  # A class pattern takes several times as long.
            commit.handle_acknowledge(state, group, message)
        else:
            self._handle_group_message(state, group, message)

    @staticmethod
    def _is_current(state: JobState, group: Group, message: ToService) -> bool:
        """The fence. A session fixes the term and incarnation; this checks the rest."""
        if isinstance(message, messages.Acknowledge):
            order = message.acknowledgement.order
        elif isinstance(message, _SESSION_MESSAGES):
            return True
        elif isinstance(message, _ATTEMPT_MESSAGES):
            order = (message.epoch, message.step, message.attempt)
        elif isinstance(message, messages.Report):
            return not group.has_reported
        elif isinstance(message, messages.ReportConfirmed):
            return group.has_reported
        elif isinstance(message, messages.Position):
            return group.is_learner and state.is_recovered
        else:
            return group.has_reported and state.is_recovered
        is_member = group.is_member and group.has_reported
        return is_member and order == state.attempt_order

    def _handle_group_message(self, state: JobState, group: Group, message: ToService) -> None:
        match message:
            case messages.Report():
                report = sessions.expand_report(state, group, message)
                if not self._repeat_recovery(state, group, report):
                    sessions.handle_report(state, group, report)
            case messages.ReportConfirmed() if message.round_number < 0:
                seal.confirm_stop(state, message.round_number)
            case messages.ReportConfirmed() | messages.ProposalSynced():
                self._handle_confirmation(state, group.id, message)
            case messages.Position():
                if group.role is Role.LATE:
                    state.suspicion.record_false_exclusion(group.session.longest_busy_seconds)
                group.record_position(message)
                state.run_start.record_position(state.now)
                if state.is_at_head(group):
                    state.change.arrivals.record_change(state.now)
                layouts.check_learner(state, group)
                state.request_advance()
            case Declaration():
                state.declarations.record_declaration(group.id, message)
                state.request_advance()
            case messages.GradientLayouts():
                group.session.record_gradient_layouts(message.layouts)
                group.record_computation(message.first_compute_seconds, is_first=True)
                state.suspicion.record_first_computation(message.first_compute_seconds)
                state.suspicion.reset_start_factor(group.id)
            case messages.GradientMismatch():
                layouts.refuse_gradient(state, group, message.reason)
            case messages.UpdateAbsent():
                state.attempt.record_absent_update(group.id, is_result_lost=message.is_result_lost)
                state.request_advance()
            case messages.LinksProbed():
                links.handle_probe_result(state, group, message)
            case messages.ReduceFailed():
                commit.handle_reduce_failure(state, group, message)
            case messages.AuditReport():
                handle_audit_report(state, group, message)
            case messages.ProgramRaised():
                state.change.record_exception(group.id)
            case messages.BatchStarted():
                state.suspicion.record_started_batch(group.id, message.step, message.batch_index)
            case messages.GradientRejected():
                rejections.handle_rejected_gradient(state, group, message)
            case messages.StateModified():
                commit.handle_modified_state(state, group, message)
            case messages.TensorDigests():
                commit.handle_tensor_digests(state, group, message)
            case messages.CheckpointWritten():
                write = state.checkpoints.write
                if write and write.checkpoint_id == message.checkpoint_id:
                    checkpoints.end_write(state, group, is_written=True)
            case messages.StripeCopied():
                restore_points.handle_copied_stripe(state, group, message)
            case StripeUploaded():
                handle_uploaded_stripe(state, group, message)
            case messages.StorageFailed():
                self._handle_storage_failure(state, group, message)
            case messages.TransferFailed():
                self._handle_transfer_failure(state, group, message)
            case messages.PendingDrain():
                group.run.record_drain_command(is_from_launcher=message.is_from_launcher)
                group.departure.repeat_command(is_forced=message.is_forced)
                state.request_advance()
            case messages.Leave():
                stopping.handle_leave(state, group, message)
            case messages.Stop():
                group.run.record_stop_request()
                state.request_advance()
            case messages.GroupBroken():
                assert group.session.connection is not None
                state.count_events(Counter.CHECKSUM_MISMATCHES, message.is_checksum_mismatch)
                state.add_effect(Close(group.session.connection))
                sessions.close_session(state, group)
                sessions.end_incarnation(
                    state, group, message.reason, message.rank, has_exited=message.has_exited
                )
            case messages.Superseded() if message.term > state.term:
                self._report_fenced(state, message.term)

    def _handle_voter_message(self, state: JobState, voter: Voter, message: ToService) -> None:
        group, is_report = state.groups[voter.hello.group], isinstance(message, messages.Report)
        state.voters.record_message(voter, state.now, is_report=is_report)
        match message:
            case messages.Report() if not voter.has_reported:
                report = sessions.expand_report(state, group, message)
                if not self._repeat_recovery(state, group, report):
                    voters.handle_report(state, group.id, report)
            case messages.ReportConfirmed() | messages.ProposalSynced() if voter.has_reported:
                self._handle_confirmation(state, group.id, message)

    @staticmethod
    def _handle_confirmation(
        state: JobState, group: int, message: messages.ReportConfirmed | messages.ProposalSynced
    ) -> None:
        if isinstance(message, messages.ReportConfirmed):
            state.recovery.evidence.confirm_report(group, message.round_number)
            state.request_advance()
        elif (proposal := state.change.proposal) and proposal.record.number == message.epoch:
            proposal.record_sync(group)
            if len(proposal.confirmers) >= proposal.record.job.min_replicas:
                state.request_advance()

    def _repeat_recovery(self, state: JobState, group: Group, report: messages.Report) -> bool:
        """Start another term if `report` has a newer history, and return whether it has."""
        state.recovery.record_disk_arrival(group.id, report, state.now)
        if newer := recovery.find_newer_history(state, report):
            state.add_notice(f"remembers {newer}, so the recovery is repeated", group)
            state.recovery.evidence.add_late_report(group.id, report)
            state.recovery.add_report(group.id, report)
            self._raise_term(state.term)
        return newer is not None

    @staticmethod
    def _handle_heartbeat(state: JobState, group: Group, heartbeat: messages.Heartbeat) -> None:
        timeout = state.settings.heartbeat_timeout
        if not group.session.record_heartbeat(heartbeat, state.now, timeout):
            return
        group.record_computation(heartbeat.last_compute_seconds, is_first=False)
        if group.session.ended_busy_seconds and not group.session.gradient_layouts:
            # A check's first computation reports no layout, and the step's own follows it.
            group.record_computation(group.session.ended_busy_seconds, is_first=True)
        if heartbeat.final_step != group.session.final_step:
            group.session.set_final_step(heartbeat.final_step)
            state.request_advance()
        if heartbeat.has_finished_iteration:
            stopping.record_iteration_end(state, group)
        if heartbeat.heal_progress:
            group.heal.record_progress(
                heartbeat.heal_progress, state.now, is_at_head=state.is_at_head(group)
            )

    @staticmethod
    def _handle_storage_failure(
        state: JobState, group: Group, failure: messages.StorageFailed
    ) -> None:
        suspend_storage(state, group, failure.reason)
        checkpoints.end_write(state, group, is_written=False)
        if failure.is_disk_full:
            checkpoints.handle_full_disk(state, group, failure)
        if state.history.rollback:
            state.change.delay_until(state.now + NO_STORAGE_RETRY_SECONDS)
        if group.is_member and state.epoch and group.id in state.epoch.holders:
            cause = f"group {group.id} cannot store stripes: {failure.reason}"
            if group.id in membership.select_holders(state, state.get_members()):
                state.attempt.report_stall("no_storage", f"too few disks work; {cause}")
                state.change.delay_until(state.now + NO_STORAGE_RETRY_SECONDS)
            require_epoch_change(state, cause)

    def _handle_transfer_failure(
        self, state: JobState, group: Group, message: messages.TransferFailed
    ) -> None:
        transfers.handle_failure(state, group, message)
        recovery.review_claims(state)
        if (
            state.history.rollback
            and group.heal.failed_snapshot
            and not checkpoints.get_head_holders(state)
        ):
            operations.fail_operation(state, f"its checkpoint cannot be loaded: {message.reason}")
            self._raise_term(state.term)  # The recovery returns to the parent's last step.
        elif state.run_end.has_run_ended(group.run.number) and not checkpoints.get_head_holders(
            state
        ):
            departures.start_leaving(state, group, LeaveCause.LATE)

    @staticmethod
    def _report_fenced(state: JobState, term: Term) -> None:
        reason = f"term {state.term.counter} is fenced by a live service with term {term.counter}"
        state.add_effect(Fenced(reason))

    def _handle_first_message(self, state: JobState, connection: int, message: ToService) -> None:
        match message:
            case Hello():
                self._handle_hello(state, connection, message)
            case messages.KeepAlive() if 0 <= message.group < len(state.groups):
                group = state.groups[message.group]
                # An epoch change cannot wait for a busy process that has also lost its session.
                is_awaited = group.session.connection is None and (
                    state.change.causes or state.change.hold
                )
                if (
                    group.session.hello
                    and group.session.hello.process_id == message.process_id
                    and not is_awaited
                ):
                    group.session.record_liveness(state.now)
                    group.session.record_keep_alive(state.now)
            case messages.ProcessExited() if 0 <= message.group < len(state.groups):
                group = state.groups[message.group]
                if group.session.hello and group.session.hello.process_id == message.process_id:
                    if group.session.connection is not None:
                        state.add_effect(Close(group.session.connection))
                        sessions.close_session(state, group)
                    self.handle_death(group.id, message.process_id, state.now)
            case messages.Drain():
                departures.handle_drain(state, connection, message)
            case messages.Resize() | messages.RollBackJob():
                operations.handle_command(state, connection, message)
            case messages.RequeueBatches():
                state.send_reply(connection, quarantine.handle_requeue(state, message))
            case messages.Recover():
                state.send_reply(connection, forced_recovery.handle_recover(state, message))
            case messages.ClaimExports():
                writer = state.readers.claim_exports(message, state.now)
                result = messages.CommandResult(writer == message.group, f"group {writer}")
                state.send_reply(connection, result)
            case messages.RequestSnapshot():
                transfers.handle_lease_request(state, connection, message)
            case ExportLocation():
                exports.start_export(state, connection, message)
            case messages.ExportHeartbeat():
                state.readers.record_liveness(connection, state.now)
                if state.operation:
                    state.operation.record_export_heartbeat(connection, state.now)
            case _:
                # A session of an earlier term, or a client that skipped its Hello.
                state.count_events(Counter.STALE_MESSAGES)
                state.add_effect(Close(connection))

    def _handle_hello(self, state: JobState, connection: int, hello: Hello) -> None:
        if reason := sessions.check_hello(state, hello):
            if hello.is_voter:  # Its group's processes get the refusal, once they start.
                state.add_effect(Close(connection))
                return
            refusal = sessions.create_refusal(state, hello, reason)
            sessions.refuse_connection(state, connection, hello, refusal)
            return
        if hello.term > state.term:
            if hello.is_probe and state.is_recovered:
                self._report_fenced(state, hello.term)
                return
            self._raise_term(hello.term)
            state = self.state
        state.add_groups(hello.group + 1)
        group = state.groups[hello.group]
        if hello.is_voter:
            voters.open_session(state, connection, hello)
            return
        self._orphans.record_hello(hello, state.now)
        if hello.rank > 0:
            self._parked.setdefault(group.id, {})[connection] = hello
            if hello.job_id and not group.has_reported:
                offer = StripeOffer(hello.group, hello.rank, hello.address)
                transfers.handle_offers(state, OfferStripes(hello.job_id, (offer,)))
        elif hello.is_probe and hello.term == state.term and group.session.connection is not None:
            state.add_effect(Close(connection))  # Another address of this same service.
        elif sessions.is_duplicate(state, group, hello):
            reason = f"duplicate process: another live process is rank 0 of group {group.id}"
            sessions.refuse_connection(state, connection, hello, Refusal(reason, is_retryable=True))
            return
        else:
            self._sessions[connection] = group
            voters.close_session(state, group.id)
            sessions.open_session(state, group, connection, hello)
        if sessions.is_leader_replaced(state, group, hello):
            return
        if group.session.connection is not None and group.session.hello:
            redirect = messages.Redirect(
                group.session.hello.address, group.session.hello.process_id
            )
            for parked in self._parked.pop(group.id, {}):
                state.send_reply(parked, redirect)
