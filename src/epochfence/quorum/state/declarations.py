"""The groups' latest declarations in this term, and which of them await an answer."""

from epochfence.protocol.inputs import Declaration

_EMPTY_DECLARATION = Declaration()


class DeclarationTable:
    def __init__(self) -> None:
        # An entry outlives its session, so that a crash does not change the source of step 0.
        self._declarations: dict[int, Declaration] = {}
        self._unanswered: dict[int, float | None] = {}
        """By group, since when the declaration waits for those of other groups."""
        self.gradient_layouts: tuple[str, ...] = ()
        """Those of the last saved step."""
        self.mismatched_groups: set[int] = set()
        """The groups whose last known gradient layouts were refused."""
        self.foreign_state_groups: set[int] = set()
        """The groups whose state has another layout than the job's, and so cannot be step 0."""

    def record_foreign_state(self, group: int) -> None:
        self.foreign_state_groups.add(group)

    def record_layout_check(self, group: int, *, is_match: bool) -> None:
        if is_match:
            self.mismatched_groups.discard(group)
        else:
            self.mismatched_groups.add(group)

    def record_gradient_layouts(self, layouts: tuple[str, ...]) -> None:
        self.gradient_layouts = layouts or self.gradient_layouts

    def get_declaration(self, group: int) -> Declaration:
        return self._declarations.get(group, _EMPTY_DECLARATION)

    def record_declaration(self, group: int, declaration: Declaration) -> None:
        self._declarations[group] = declaration
        self._unanswered[group] = None
        self.foreign_state_groups.discard(group)

    def get_unanswered_groups(self) -> list[int]:
        return sorted(self._unanswered)

    def is_answered(self, group: int) -> bool:
        return group not in self._unanswered

    def start_waiting(self, group: int, now: float) -> float:
        """Return the time of the first call for the group's declaration."""
        if (started_at := self._unanswered[group]) is None:
            started_at = self._unanswered[group] = now
        return started_at

    def record_answer(self, group: int) -> None:
        self._unanswered.pop(group, None)
