"""A new job takes the group size and state layouts of the most groups, whichever starts first."""

from epochfence.protocol.service_messages import Report
from epochfence.quorum.state import JobState, format_groups


def _count_votes(state: JobState) -> list[tuple[tuple[str, ...], list[int]]]:
    """Return each layout with its groups, the most common first."""
    votes: dict[tuple[str, ...], list[int]] = {}
    for group, report in state.recovery.reports.items():
        votes.setdefault(report.layouts, []).append(group)
    return sorted(votes.items(), key=lambda vote: -len(vote[1]))


def choose_layouts(state: JobState) -> tuple[str, ...]:
    return _count_votes(state)[0][0]


def describe_layout_tie(state: JobState) -> str | None:
    """In a tie the service cannot tell which groups are misconfigured, so it refuses none."""
    votes = _count_votes(state)
    if len(votes) < 2 or len(votes[0][1]) > len(votes[1][1]):
        return None
    (first, first_groups), (second, second_groups) = votes[:2]
    difference = "state layouts (tensor names, shapes, dtypes or memory orders)"
    if len(first) != len(second):
        difference = f"sizes (group_size={len(first)} and group_size={len(second)})"
    return (
        f"{format_groups(first_groups)} and {format_groups(second_groups)} have different "
        f"{difference}, and neither has a majority; restart the misconfigured ones"
    )


def is_vote_contested(state: JobState, report: Report) -> bool:
    """Before the first epoch, return whether `report` differs from layouts without a majority."""
    assert state.job is not None
    supporter_count = sum(group.has_reported for group in state.groups)
    return report.layouts != state.job.layouts and 2 * supporter_count <= len(state.groups)
