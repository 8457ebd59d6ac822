"""The sessions of disks that vote for groups without processes."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from epochfence.protocol.service_messages import Hello


@dataclass(frozen=True, slots=True)
class Voter:
    connection: int
    hello: Hello
    heard_at: float
    has_reported: bool = False


class VoterTable:
    """A group has a voter or a leader's session, and never both."""

    def __init__(self) -> None:
        self._voters: dict[int, Voter] = {}
        self._groups: dict[int, int] = {}
        """These are by connection."""

    def get_voter(self, group: int) -> Voter | None:
        return self._voters.get(group)

    def find_by_connection(self, connection: int) -> Voter | None:
        return self._voters[self._groups[connection]] if connection in self._groups else None

    def list_connections(self) -> list[int]:
        return list(self._groups)

    def iter_reported(self) -> Iterator[Voter]:
        return (voter for voter in list(self._voters.values()) if voter.has_reported)

    def add_voter(self, voter: Voter) -> None:
        self._voters[voter.hello.group] = voter
        self._groups[voter.connection] = voter.hello.group

    def record_message(self, voter: Voter, now: float, *, is_report: bool) -> None:
        self.add_voter(replace(voter, heard_at=now, has_reported=voter.has_reported or is_report))

    def remove_voter(self, group: int) -> Voter | None:
        if voter := self._voters.pop(group, None):
            del self._groups[voter.connection]
        return voter
