"""Decides how a group that has never computed prepares for its first step."""

from epochfence.protocol.batch_counts import get_batch_count
from epochfence.protocol.schedule import (
    count_batches_before,
    count_contributors,
    find_suspect,
    get_batch_indexes,
    select_warmup_batch,
)
from epochfence.protocol.service_messages import Warmup
from epochfence.quorum.state import Group, JobState


def plan_warmup(state: JobState) -> Warmup | None:
    """Any first computation may be slow, as with a cold cache, so no running job waits for one.

    It also shows the gradient layouts of a group that was refused for them.
    """
    if state.epoch is None or state.commit is None or state.change.causes:
        return None
    is_checked = any(state.groups[g].heal.transfer for g in state.declarations.mismatched_groups)
    # Restarted members may choose other layouts, such as another compression.
    layouts = state.declarations.gradient_layouts
    is_running = layouts and any(g.session.gradient_layouts == layouts for g in state.get_members())
    if not (is_checked or is_running):
        return None
    schedule, step = state.schedule, state.saved_step + 1
    batches = get_batch_indexes(schedule, step).items()
    reference = next((entry for entry in batches if not find_suspect(schedule, entry[1])), None)
    return Warmup(
        count_contributors(schedule, step),
        count_batches_before(schedule, step),
        select_warmup_batch(schedule, step),
        reference,
        get_batch_count(schedule.batch_counts, step),
        schedule.is_reproducible,
        next((group for group, _ in batches if reference and group != reference[0]), None),
    )


def must_warm_up(state: JobState, group: Group) -> bool:
    """Return whether `group` may still have the gradient layouts for which it was refused."""
    return (
        group.id in state.declarations.mismatched_groups
        and not group.session.gradient_layouts
        and sum(map(state.is_responsive, state.get_members())) >= state.settings.min_replicas
    )


def find_gradient_layouts(state: JobState, groups: list[Group]) -> tuple[str, ...]:
    """Return layouts that one of `groups` can serve, preferably those of the last saved step."""
    known = [group.session.gradient_layouts for group in groups if group.session.gradient_layouts]
    return (
        state.declarations.gradient_layouts
        if state.declarations.gradient_layouts in known
        else next(iter(known), ())
    )
