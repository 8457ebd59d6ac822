"""Decides which disks vote in a stall for a position that their machine no longer has."""

from epochfence.pool.table import MachineTable
from epochfence.pool.view import JobView


def find_left_votes(table: MachineTable, view: JobView) -> dict[str, tuple[int, ...]]:
    """Map machine ids to groups. Only the newest known disk of a group's rank 0 votes.

    That is the disk which a spare would bring back to its position, so a recovery gets no
    report that it could not get from an assignment.
    """
    if view.is_training:
        return {}
    holders, newest = table.find_holders(), table.find_newest_epochs()
    votes: dict[str, tuple[int, ...]] = {}
    for machine in table.iter_present():
        shape, record = machine.report.shape, machine.report.record
        for position, epoch in record.recorded_epochs.items():
            holder = holders.get(position)
            is_represented = holder is not None and holder.get_recorded_epoch(position) >= epoch
            if epoch < newest[position] or is_represented or 0 not in shape.get_ranks(position):
                continue
            groups = (g for g in shape.get_groups(position) if g < view.group_count)
            if missing := tuple(group for group in groups if group not in view.groups):
                votes[machine.id] = votes.get(machine.id, ()) + missing
    return votes
