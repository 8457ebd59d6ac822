"""A machine's side of the pool: the record that follows from an assignment."""

from msgspec.structs import replace

from epochfence.protocol.pool import AssignMachine, MachineRecord
from epochfence.protocol.records import HardState

MAX_RECORDED_POSITIONS = 64


def is_assignment_stale(record: MachineRecord, assignment: AssignMachine) -> bool:
    """The fence: the sender has another job, or has missed an epoch that this machine was in."""
    is_foreign = None not in (record.job_id, assignment.job_id) and (
        record.job_id != assignment.job_id
    )
    return is_foreign or assignment.epoch < max(record.recorded_epochs.values(), default=(0, 0))


def apply_assignment(record: MachineRecord, assignment: AssignMachine) -> MachineRecord:
    """Return the next record. A machine stops its members before it syncs another position."""
    if is_assignment_stale(record, assignment):
        return record
    epochs = record.recorded_epochs
    if assignment.is_recorded and record.position is not None:
        newest = sorted((epochs | {record.position: assignment.epoch}).items(), key=lambda e: e[1])
        epochs = dict(newest[-MAX_RECORDED_POSITIONS:])
    return replace(
        record,
        job_id=record.job_id or assignment.job_id,
        position=assignment.position,
        recorded_epochs=epochs,
        cordon=assignment.cordon,
        runs_standby=assignment.runs_standby,
    )


def merge_leader_epoch(
    record: MachineRecord, position: int, membership: HardState
) -> MachineRecord:
    """A leader syncs its admission before its first step, and so earlier than its launcher."""
    if membership.epoch is None or not membership.has_participated:
        return record
    epoch = (membership.epoch.job.generation, membership.member_epoch)
    epochs = record.recorded_epochs | {position: max(epoch, record.get_recorded_epoch(position))}
    return replace(
        record, job_id=record.job_id or membership.epoch.job.job_id, recorded_epochs=epochs
    )
