from itertools import pairwise

import pytest
from msgspec.structs import replace

from epochfence.monitoring import series
from epochfence.monitoring.series import ProgressSeries, Stall


def sample_job(status, step_seconds, sample_count):
    """Sample, once a second, a job with 3 contributors."""
    progress = ProgressSeries()
    for now in range(1, sample_count + 1):
        step, age = divmod(now, step_seconds)
        counters = {"contributed_batches": 3 * int(step)}
        sample = replace(status, saved_step=int(step), counters=counters, uptime_seconds=now)
        progress.add_status(replace(sample, saved_step_age_seconds=age))
    return progress


@pytest.mark.parametrize("step_seconds", [0.03, 0.7, 1.3, 40])
def test_goodput_does_not_depend_on_the_sampling_phase(create_initial_status, step_seconds):
    points = sample_job(create_initial_status(4), step_seconds, 200).get_points()
    assert len(points) >= 5
    for first, last in pairwise(points):
        duration = last.uptime_seconds - first.uptime_seconds
        goodput = (last.batch_count - first.batch_count) / duration
        assert goodput == pytest.approx(3 / step_seconds, rel=1e-3)


def test_series_is_bounded_and_covers_six_hours(create_initial_status):
    times = [p.uptime_seconds for p in sample_job(create_initial_status(4), 1, 86400).get_points()]
    assert len(times) <= series.FINE_POINT_COUNT + series.COARSE_POINT_COUNT
    assert times == sorted(set(times))
    assert times[-1] - times[0] == pytest.approx(6 * 3600, rel=0.01)


def test_stall_ends_when_its_kind_changes(create_initial_status):
    progress = ProgressSeries()
    for now, kind in enumerate([None, "blocked", "blocked", "no_storage", None, "blocked"]):
        progress.add_status(replace(create_initial_status(4), uptime_seconds=now, stall_kind=kind))
    expected = [Stall(1, 3, "blocked"), Stall(3, 4, "no_storage"), Stall(5, None, "blocked")]
    assert list(progress.stalls) == expected


def test_new_term_starts_a_new_series(create_initial_status):
    status = create_initial_status(4)
    progress = sample_job(status, 1, 10)
    progress.add_status(replace(status, term=status.term + 1))
    assert progress.get_points() == []
    assert list(progress.stalls) == [Stall(0, None, "recovering")]
