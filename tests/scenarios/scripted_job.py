"""The service's state machine with scripted groups, observed through its effects and status."""

import functools
from collections import defaultdict

from msgspec.structs import replace

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import (
    Acknowledgement,
    Address,
    CommitRecord,
    EpochRecord,
    HardState,
    JobRecord,
    ProgressRecord,
    Schedule,
    Snapshot,
    StepValue,
    Term,
)
from epochfence.protocol.schedule import get_batch_index
from epochfence.quorum.effects import Append, Fenced, Send
from epochfence.quorum.machine import QuorumMachine
from epochfence.quorum.settings import QuorumSettings

ADDRESS = Address("127.0.0.1", 1)
LAYOUTS = ("layout",)
FINAL_STEP = 1000
TICK_SECONDS = 0.05
TIMEOUT_SECONDS = 60
OTHER_CONNECTION = 100


def create_value(step, state="state", update="update"):
    return StepValue(step, (f"{state} {step}",), (f"{update} {step}",))


CHECKPOINT = Snapshot(0, ("initial",))
COMMIT = CommitRecord(create_value(10), 1, 0, CHECKPOINT)
NEXT_VALUE = create_value(11)
EMPTY_REPORT = messages.Report(
    HardState(), ProgressRecord(), 0, None, (ADDRESS,), LAYOUTS, 1, {}, FINAL_STEP
)


def create_epoch(group_count=4, min_replicas=2):
    groups = tuple(range(group_count))
    job = JobRecord("job", group_count, min_replicas, LAYOUTS)
    return EpochRecord(job, 1, Term(1, 1), groups, groups, Schedule(contributors=groups), "")


def create_report(epoch, commit=COMMIT, acknowledgement=None, **fields):
    """With `attempt`, the report is that of a running member. Otherwise its group has restarted."""
    fields.setdefault("has_current_disk", "attempt" in fields)
    return replace(
        EMPTY_REPORT,
        membership=HardState(
            epoch.term, epoch, has_participated=True, first_epoch=1, member_epoch=epoch.number
        ),
        progress=ProgressRecord(commit, acknowledgement),
        epoch_number=epoch.number,
        job_id=epoch.job.job_id,
        **fields,
    )


def recover_job(group_count=4, min_replicas=2, **settings):
    """Return a job whose groups wait in the all-reduce of step 11 of epoch 1."""
    epoch = create_epoch(group_count, min_replicas)
    job = ScriptedJob(group_count, min_replicas, [epoch, COMMIT], **settings)
    for group in epoch.groups:
        job.connect_group(group, create_report(epoch, attempt=0))
    job.wait_until(lambda: job.get_messages(messages.Directive))
    return job


class ScriptedJob:
    """Groups send heartbeats and answer requests. Connection and process ids are group ids."""

    def __init__(self, group_count=4, min_replicas=2, log=(), start_time=0.0, **settings):
        self.now = start_time
        self.log = list(log)
        self.responsive = set()
        self.heartbeat_fields = defaultdict(dict)
        self.positions = {}
        """The answer to Exclude by group, or None for no answer. The default is the saved step."""
        self.ignored_types = ()
        self.exit_reason = ""
        self._received = []
        self._acknowledged = {}
        settings = QuorumSettings(group_count, min_replicas, **settings)
        self._machine = QuorumMachine(settings, log, 2, self.now)

    def get_status(self):
        return self._machine.get_status()

    def get_records(self, record_type):
        return [record for record in self.log if isinstance(record, record_type)]

    @property
    def epoch(self):
        return self.get_records(EpochRecord)[-1]

    @property
    def commit(self):
        return next(reversed(self.get_records(CommitRecord)), None)

    @property
    def next_step(self):
        return self.commit.value.step + 1 if self.commit else 0

    def get_messages(self, message_type, group=None):
        return [m for g, m in self._received if isinstance(m, message_type) and group in (None, g)]

    def get_receivers(self, message_type):
        return {group for group, message in self._received if isinstance(message, message_type)}

    def clear_messages(self):
        self._received.clear()

    def _execute_effects(self):
        effects = self._machine.take_effects()
        self.log += [effect.record for effect in effects if isinstance(effect, Append)]
        self.exit_reason += "".join(
            effect.reason for effect in effects if isinstance(effect, Fenced)
        )
        sent = [(c, e.message) for e in effects if isinstance(e, Send) for c in e.connections]
        self._received += sent
        for group, message in sent:
            is_answered = group in self.responsive and not isinstance(message, self.ignored_types)
            if is_answered and (answer := self._create_answer(group, message)):
                self.send_message(group, answer)

    def _create_answer(self, group, message):
        match message:
            case messages.ConfirmReport():
                return messages.ReportConfirmed(message.round_number)
            case messages.Propose():
                return messages.ProposalSynced(message.proposal.number)
            case messages.Directive(is_closing=True):
                order = (message.epoch, self.next_step, message.attempt)
                if self._acknowledged.get(group) != order:
                    return messages.UpdateAbsent(*order)
            case messages.Exclude() if group in self.positions:
                return self.positions[group]
            case messages.Exclude() if self.commit:
                return messages.Position(self.commit.value.step, self.commit.value.checksums, True)
        return None

    def send_message(self, connection, message):
        self._machine.handle_message(connection, message, self.now)
        self._execute_effects()

    def connect_group(self, group, report):
        self.responsive.add(group)
        self.send_message(group, messages.Hello(group, 0, 1, group, ADDRESS))
        self.send_message(group, report)

    def disconnect_group(self, group):
        self.responsive.discard(group)
        self._machine.handle_disconnect(group, self.now)
        self._execute_effects()

    def kill_groups(self, *groups):
        for group in groups:
            self.disconnect_group(group)
            self.send_message(OTHER_CONNECTION, messages.ProcessExited(group, 0, group))

    def create_acknowledgement(self, group, value=NEXT_VALUE):
        """Return an acknowledgement in the attempt of the group's last directive."""
        directive = self.get_messages(messages.Directive, group)[-1]
        batch_index = get_batch_index(self.epoch.schedule, value.step, group)
        return Acknowledgement(value, directive.epoch, directive.attempt, batch_index)

    def acknowledge_step(self, *groups, value=NEXT_VALUE, **fields):
        for group in groups or self.epoch.groups:
            acknowledgement = self.create_acknowledgement(group, value)
            self._acknowledged[group] = acknowledgement.order
            self.send_message(group, messages.Acknowledge(acknowledgement, **fields))

    def run_tick(self):
        self.now += TICK_SECONDS
        create_heartbeat = functools.partial(messages.Heartbeat, waiting_step=self.next_step)
        for group in sorted(self.responsive):
            self.send_message(group, create_heartbeat(FINAL_STEP, **self.heartbeat_fields[group]))
        self._machine.advance(self.now)
        self._execute_effects()

    def run_for(self, seconds):
        for _ in range(round(seconds / TICK_SECONDS)):
            self.run_tick()

    def wait_until(self, is_done, before_tick=lambda: None):
        deadline = self.now + TIMEOUT_SECONDS
        while not is_done():
            assert self.now < deadline, f"timed out after {TIMEOUT_SECONDS} s: {self.get_status()}"
            before_tick()
            self.run_tick()

    def wait_for_epoch(self, before_tick=lambda: None):
        previous = self.epoch
        self.wait_until(lambda: self.epoch != previous, before_tick)
        return self.epoch
