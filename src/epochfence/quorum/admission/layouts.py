"""Refuses a group whose gradient could never take part in the job's all-reduce.

A gradient's layout is known only after a computation, which may follow the admission. A refused
group therefore warms up before its next admission, so that its restarts cost no epoch.
"""

from collections import Counter

from epochfence.quorum.admission.sessions import compare_layouts, refuse_group
from epochfence.quorum.state import Group, JobState


def refuse_gradient(state: JobState, group: Group, reason: str) -> None:
    state.declarations.record_layout_check(group.id, is_match=False)
    refuse_group(state, group, reason)


def _check_layouts(state: JobState, group: Group, expected: tuple[str, ...]) -> None:
    if not ((layouts := group.session.gradient_layouts) and expected):
        return
    if reason := compare_layouts("gradient", group, layouts, expected):
        refuse_gradient(state, group, reason)
    else:
        state.declarations.record_layout_check(group.id, is_match=True)


def check_learner(state: JobState, group: Group) -> None:
    _check_layouts(state, group, state.declarations.gradient_layouts)


def check_members(state: JobState) -> None:
    """Keep the layouts of the last saved step, or else those of the most members."""
    members = state.get_members()
    counts = Counter(filter(None, (group.session.gradient_layouts for group in members)))
    if len(counts) < 2:
        return
    expected = state.declarations.gradient_layouts
    if expected not in counts:
        ((expected, count),) = counts.most_common(1)
        if 2 * count <= len(members) and counts.total() < len(members):
            return
    for group in members:
        _check_layouts(state, group, expected)
