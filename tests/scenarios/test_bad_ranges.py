"""A long range of bad batches, such as those of one corrupt file."""

import pytest
from scenarios.test_known_omissions import get_status, start_scenario


@pytest.mark.parametrize(
    ("first_index", "batch_count", "batches_per_step"),
    [(30, 50, 0), (1600, 300, 0), (1600, 300, 12)],
)
def test_range_of_bad_batches_is_quarantined(first_index, batch_count, batches_per_step):
    end_index = first_index + batch_count
    script = f"bad-batches {first_index}:{end_index} non_finite"
    runner = start_scenario(f"batches_per_step={batches_per_step}", script)
    for _ in range(batch_count // 20):
        saved_step = get_status(runner).saved_step
        runner.run_script("sleep 50")
        status = get_status(runner)
        assert status.saved_step > saved_step
        if len(status.quarantined_batches) == batch_count:
            break
    indexes = sorted(batch.batch_index for batch in status.quarantined_batches)
    assert indexes == list(range(first_index, end_index))


def test_range_of_most_batches_so_far_stalls_with_its_reason():
    runner = start_scenario(script="bad-batches 30:330 non_finite\nsleep 60")
    assert get_status(runner).stall_kind == "bad_batches"
