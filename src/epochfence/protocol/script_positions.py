"""How far each group's script has run. Groups wait for each other by these, outside any step."""

from epochfence.protocol.records import Address, Message

ScriptPosition = tuple[int, int, int]
"""The completed step, the barriers since then, and the main process checks since the last one."""
POSITION_TIMEOUT_SECONDS = 30.0
"""A script outside the job counts as lost once its last report is this old."""


class ReportScriptPosition(Message, frozen=True):
    """Is valid until its connection closes. The answer is a ScriptPeers."""

    group: int
    job_id: str | None
    position: ScriptPosition
    is_waiting: bool = False
    """Requests the lists of groups."""


class ScriptPeers(Message, frozen=True):
    is_outdated: bool = False
    """The job has saved a later step or been rolled back, or needs the receiver to rejoin."""
    contributors: tuple[int, ...] | None = None
    """The members that contribute to the next step. None while the service recovers the job."""
    reached: tuple[int, ...] = ()
    """The groups that are at the receiver's position, or a later one."""
    behind: tuple[int, ...] = ()
    """The groups that are at an earlier position."""
    services: tuple[Address, ...] = ()
    """Where to reconnect after a failover."""
