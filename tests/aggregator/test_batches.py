import pytest
from hypothesis import given
from hypothesis import strategies as st

from epochfence.aggregator.batch import MessageBatch
from epochfence.group.context import Gather
from epochfence.protocol.rank_messages import Reduced


@given(st.lists(st.tuples(st.integers(0, 4), st.none() | st.integers() | st.text(max_size=1))))
def test_batch_keeps_the_order_of_each_tunnel_and_of_first_messages(arrivals):
    batch, first_ids = MessageBatch(), []
    for tunnel_id, message in arrivals:
        batch.add_message(tunnel_id, message, is_first=tunnel_id not in first_ids)
        first_ids += [] if tunnel_id in first_ids else [tunnel_id]
    frame = batch.create_frame()
    forwarded = list(zip(frame.tunnel_ids, frame.messages, strict=True))
    assert sorted(forwarded, key=lambda e: e[0]) == sorted(arrivals, key=lambda e: e[0])
    assert list(dict.fromkeys(frame.tunnel_ids)) == first_ids


def test_batch_joins_the_runs_of_interleaved_types():
    batch = MessageBatch()
    for tunnel_id in range(3):
        batch.add_message(tunnel_id, "verified")
        batch.add_message(tunnel_id, 7)
    assert batch.create_frame().messages == ["verified"] * 3 + [7] * 3


@pytest.mark.parametrize(
    ("ranks", "request_ids", "expected_ranks"),
    [
        ([1, 2], [7, 7], {0, 1, 2}),
        ([1, 2], [7, 6], {0}),
        ([0, 2], [7, 7], {0}),
        ([1, 1], [7, 7], {0}),
        ([1, 2, 3], [7, 7, 7], {0}),
    ],
    ids=["early", "stale", "repeated", "repeated-in-the-run", "last"],
)
def test_gather_takes_a_run_only_if_it_is_new_and_early(ranks, request_ids, expected_ranks):
    gather = Gather(7, 4, {0: Reduced(7)})
    is_added = gather.add_early_replies(ranks, list(map(Reduced, request_ids)))
    assert (is_added, gather.replies.keys()) == (len(expected_ranks) > 1, expected_ranks)
