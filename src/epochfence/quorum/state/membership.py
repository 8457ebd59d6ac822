"""The service's table of groups, with an index of the epoch's members."""

from epochfence.quorum.state.group import Group


class Membership:
    def __init__(self, group_count: int) -> None:
        self.groups: list[Group] = []
        """This covers the term's recorded sizes and connected groups, and never shrinks."""
        self._members: list[Group] | None = None
        self.add_groups(group_count)

    def add_groups(self, group_count: int) -> None:
        indexes = range(len(self.groups), group_count)
        self.groups += (Group(index, self._invalidate_members) for index in indexes)

    def _invalidate_members(self) -> None:
        self._members = None

    def get_members(self) -> list[Group]:
        """Return a new list in ascending order. Only a change of a role scans all groups."""
        if self._members is None:
            self._members = [group for group in self.groups if group.is_member]
        return self._members.copy()
