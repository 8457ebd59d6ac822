"""Checks that a recovery which waits for absent groups only runs heals that change no disk."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

from epochfence.protocol import service_messages as messages
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.pool import AssignMachine
from epochfence.protocol.records import TermRecord, TransferRecord
from epochfence.quorum.effects import Append, DeleteUploads, Effect, Send
from epochfence.testing.simulator.invariants import require

if TYPE_CHECKING:
    from epochfence.testing.simulator.job import Job

_HEAL_MESSAGES = (messages.Exclude, messages.OpenTransfer, messages.Follow, messages.AbortTransfers)
_RECOVERY_MESSAGES = (
    AssignMachine,
    ServiceInfo,
    messages.CommandResult,
    messages.ConfirmReport,
    messages.LogWarning,
    messages.Ping,
    messages.Redirect,
    messages.Refusal,
    messages.Release,
    messages.Welcome,
)
"""Any incomplete recovery sends these. It releases drained groups, and those of an ended run."""


def _check_transfer(job: "Job", transfer: TransferRecord) -> None:
    """A heal binds an empty disk to the job, which would change its later reports."""
    members = [member for member in job.members[transfer.group] if member and member.is_alive]
    is_bound = all(member.disk.job_id for member in members)
    require(is_bound, "P7", f"group {transfer.group} heals onto an empty disk during the wait")


def check_waiting_effects(job: "Job", effects: Iterable[Effect]) -> None:
    """Check the effects of a call before and after which the recovery waited for absent groups."""
    for effect in effects:
        require(not isinstance(effect, DeleteUploads), "P7", "uploads are deleted during the wait")
        if isinstance(effect, Append):
            is_permitted = isinstance(effect.record, TermRecord | TransferRecord)
            require(is_permitted, "P7", f"{effect.record} is logged during the wait")
            if isinstance(effect.record, TransferRecord) and effect.record.state == "open":
                _check_transfer(job, effect.record)
        elif isinstance(effect, Send):
            message = effect.message
            is_permitted = isinstance(message, _HEAL_MESSAGES + _RECOVERY_MESSAGES)
            require(is_permitted, "P7", f"{message} is sent during the wait")
            if isinstance(message, messages.OpenTransfer):
                step = message.target.step
                require(step < job.final_step, "P1", f"a loop ends at step {step} during the wait")
                require(message.warmup is None, "P8", "a group computes during the wait")
