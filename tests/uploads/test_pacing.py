"""When a holder stops waiting for an idle link."""

import pytest

from epochfence.rank.upload_pacing import LinkUsage


@pytest.mark.parametrize(
    ("samples", "is_saturated"),
    [("RRRRRRR.RRRRRRR.", True), ("R" * 50 + ".", False), ("RRRR....RRRR....", False)],
)
def test_link_is_saturated_only_after_short_gaps_between_all_reduces(samples, is_saturated):
    usage = LinkUsage()
    for sample in samples:
        usage.add_sample(sample == "R")
    assert usage.is_saturated == is_saturated
