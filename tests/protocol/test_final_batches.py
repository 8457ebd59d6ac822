"""Failures in a job's last steps leave no gap in its batches."""

from hypothesis import given, settings
from hypothesis import strategies as st

from epochfence.protocol.planning import close_final_gaps, plan_schedule
from epochfence.protocol.records import FailedBatch, Schedule
from epochfence.protocol.schedule import get_batch_indexes


@settings(max_examples=300)
@given(data=st.data(), final_step=st.integers(1, 30), minimum=st.integers(1, 5))
def test_saved_batches_are_contiguous_at_the_final_step(data, final_step, minimum):
    schedule, step, groups, saved = Schedule(), 1, set(), []
    while step <= final_step:
        previous_groups, groups = groups, data.draw(st.sets(st.integers(0, 7), min_size=minimum))
        is_fixed = bool(previous_groups) and data.draw(st.booleans())
        options = {"min_contributors": minimum, "is_first_row_fixed": is_fixed}
        admitted = groups - previous_groups
        planned = plan_schedule(
            schedule, step, sorted(groups), lookahead=4, admitted=admitted, **options
        )
        assert close_final_gaps(planned, 1000, failed=set(), **options) == planned
        schedule = close_final_gaps(planned, final_step, failed=set(), **options)
        for _ in range(data.draw(st.integers(1, min(6, final_step + 1 - step)))):
            saved += get_batch_indexes(schedule, step).values()
            step += 1
    assert sorted(saved) == list(range(len(saved)))


def test_step_with_a_hang_keeps_its_distance_from_the_hung_batch():
    previous = Schedule(1, ({0: 0},), (0,), (), 1, (FailedBatch(0, (0,), 1, "hung"),))
    planned = plan_schedule(previous, 1, [0], lookahead=4, admitted=[0])
    schedule = close_final_gaps(
        planned, 2, min_contributors=1, failed={0}, is_first_row_fixed=False
    )
    assert schedule.rows[0] == planned.rows[0] != {0: 1}
