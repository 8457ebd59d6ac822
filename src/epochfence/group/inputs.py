"""The leader's merge of its ranks' declarations, and the service's answer to it."""

from epochfence.group.context import GroupContext, SendToRanks, SendToService
from epochfence.protocol.inputs import (
    Declaration,
    InputsAccepted,
    ReplacementNotice,
    describe_conflicts,
    find_conflicts,
)
from epochfence.protocol.rank_messages import RankPosition
from epochfence.protocol.service_messages import Refusal


def _get_compared_values(declaration: Declaration) -> dict[str, str]:
    source = declaration.initial_state_group
    return declaration.inputs | ({} if source is None else {"initial_state_group": str(source)})


class GroupInputs:
    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self._group, self._group_size = context.group, context.group_size
        self._declarations: dict[int, Declaration] = {}
        self._initial_checksums: dict[int, str] = {}
        self._merged, self._is_merge_due = Declaration(), False
        self._sent: tuple[int, Declaration] | None = None
        self._accepted: dict[str, str] = {}
        self._first_session: int | None = None
        """The first session in which the service answered these initial checksums."""
        self.has_conflict = False
        """The inputs of two ranks differ, and all ranks have been refused."""

    @property
    def is_accepted(self) -> bool:
        return self._merged.inputs.items() <= self._accepted.items()

    def handle_answer(self, message: InputsAccepted | ReplacementNotice) -> None:
        session = self._context.session
        if isinstance(message, InputsAccepted):
            self._accepted = message.inputs
            if self._first_session is None and self._merged.initial_checksums:
                self._first_session = session
        elif session == self._first_session or self._context.progress.commit is None:
            # A later session would repeat the notice about a state that is long replaced.
            self._context.send_command(0, message)

    def record_declaration(self, rank: int, declaration: Declaration) -> None:
        self._declarations[rank] = declaration
        self._is_merge_due = True

    def record_position(self, rank: int, position: RankPosition) -> None:
        """A process's first Rollback checksums its initial state."""
        is_initial = position.step == 0 and position.checksum and not position.is_copied
        if is_initial and position.request_id is not None and rank not in self._initial_checksums:
            self._initial_checksums[rank] = position.checksum
            self._is_merge_due |= len(self._initial_checksums) == self._group_size

    def remove_rank(self, rank: int) -> None:
        self._declarations.pop(rank, None)
        self._initial_checksums.pop(rank, None)
        self._first_session = None

    def send_declaration(self) -> None:
        """Send at once, so that it precedes the report and the position that admit the group."""
        session = self._context.session
        if session is not None and self._sent != (session, self._merged):
            self._sent = (session, self._merged)
            self._context.effects.append(SendToService(session, self._merged))

    def merge_changes(self) -> None:
        if self._is_merge_due:
            self._is_merge_due = False
            self._merge_declarations()

    def _merge_declarations(self) -> None:
        if len(self._declarations) < self._group_size:
            return
        parts = [self._declarations[rank] for rank in sorted(self._declarations)]
        checksums = tuple(checksum for _, checksum in sorted(self._initial_checksums.items()))
        if conflict := self._find_conflict():
            self._context.effects.append(
                SendToRanks(tuple(sorted(self._declarations)), Refusal(conflict, is_fatal=True))
            )
        self.has_conflict = conflict is not None
        self._merged = Declaration(
            {name: value for part in parts for name, value in part.inputs.items()},
            tuple(sorted({name for part in parts for name in part.overrides})),
            next((p.initial_state_group for p in parts if p.initial_state_group is not None), None),
            next((part.export for part in parts if part.export), ""),
            checksums if len(checksums) == self._group_size else (),
        )

    def _find_conflict(self) -> str | None:
        expected: dict[str, str] = {}
        owners: dict[str, int] = {}
        for rank, declaration in sorted(self._declarations.items()):
            values = _get_compared_values(declaration)
            if names := find_conflicts(values, expected):
                subject, owner = f"rank {rank} of group {self._group}", f"rank {owners[names[0]]}"
                return describe_conflicts(names, subject, values, owner, expected)
            expected |= values
            owners = dict.fromkeys(values, rank) | owners
        return None
