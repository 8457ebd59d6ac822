import math
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from epochfence.aggregator.batch import MessageBatch
from epochfence.aggregator.frames import ChildMessages, Delivery
from epochfence.aggregator.uplink import Uplink
from epochfence.errors import ProtocolError
from epochfence.group.context import Gather
from epochfence.protocol.columns import decode_columns, encode_columns
from epochfence.protocol.rank_messages import Applied, RankReply, Reduced
from epochfence.transport.framing import MAX_FRAME_BYTES

REPLIES = st.none() | st.builds(Reduced, st.integers(0, 1), st.none() | st.floats(0, 1))
REPLIES |= st.builds(Applied, st.integers(0, 1), st.text("ab", max_size=1), st.just(""))


def create_columns(replies):
    return decode_columns(replies[0], len(replies), encode_columns(replies))


def iter_forwarded_messages(batch):
    for payload in batch.iter_payloads():
        assert len(payload) <= MAX_FRAME_BYTES
        for run in msgspec.msgpack.decode(payload, type=ChildMessages[RankReply]).runs:
            columns = decode_columns(run.first, len(run.tunnel_ids), run.columns)
            yield from zip(run.tunnel_ids, columns.list_messages(), strict=True)


@given(st.lists(st.tuples(st.integers(0, 4), REPLIES)))
def test_batch_keeps_the_order_of_each_tunnel_and_of_first_messages(arrivals):
    batch, first_ids = MessageBatch(), []
    for tunnel_id, message in arrivals:
        batch.add_message(tunnel_id, message, is_first=tunnel_id not in first_ids)
        first_ids += [] if tunnel_id in first_ids else [tunnel_id]
    forwarded = list(iter_forwarded_messages(batch))
    assert sorted(forwarded, key=lambda e: e[0]) == sorted(arrivals, key=lambda e: e[0])
    assert list(dict(forwarded)) == first_ids


def test_batch_joins_the_runs_of_interleaved_types():
    batch = MessageBatch()
    for tunnel_id in range(3):
        batch.add_message(tunnel_id, Reduced(7))
        batch.add_message(tunnel_id, Applied(8, str(tunnel_id), ""))
    runs = [(run.tunnel_ids, [*run.columns]) for run in batch.create_frame().runs]
    assert runs == [([0, 1, 2], []), ([0, 1, 2], ["checksum"])]


def test_large_batch_is_split_into_ordered_frames_within_the_limit():
    batch, arrivals = MessageBatch(), []
    for tunnel_id in range(20):
        for message in (Applied(8, f"{tunnel_id:02}" * (1 << 19), ""), Reduced(9), None):
            batch.add_message(tunnel_id, message, is_first=type(message) is Applied)
            arrivals.append((tunnel_id, message))
    forwarded = list(iter_forwarded_messages(batch))
    assert sorted(forwarded, key=lambda entry: entry[0]) == arrivals
    assert list(dict(forwarded)) == list(range(20))


def test_large_deliveries_are_split_into_ordered_frames_within_the_limit():
    uplink, frames = Uplink(RankReply, None, None, None), []
    uplink._connection = SimpleNamespace(send_message=frames.append)
    deliveries = [Delivery([tunnel_id], [bytes(1 << 20)]) for tunnel_id in range(20)]
    for delivery in deliveries:
        uplink.queue_messages(delivery.tunnel_ids, delivery.messages)
    uplink.flush_messages()
    payloads = list(map(msgspec.msgpack.encode, frames))
    assert max(map(len, payloads)) <= MAX_FRAME_BYTES
    decoder = msgspec.msgpack.Decoder(list[Delivery[bytes]])
    assert [each for payload in payloads for each in decoder.decode(payload)] == deliveries


def test_columns_keep_the_sign_of_zero():
    summands = create_columns([Reduced(7, 0.0), Reduced(7, -0.0)]).iter_values("summand")
    assert [math.copysign(1, summand) for summand in summands] == [1, -1]


@pytest.mark.parametrize(
    ("name", "values"), [("summand", [1.0]), ("summand", ["a", "b"]), ("checksum", ["a", "b"])]
)
def test_invalid_columns_are_refused(name, values):
    with pytest.raises(ProtocolError, match="columns of Reduced are invalid"):
        decode_columns(Reduced(7), 2, {name: msgspec.Raw(msgspec.msgpack.encode(values))})


def test_gather_sorts_runs_and_single_replies_by_rank():
    gather, replies = Gather(7, 6), [Reduced(7, float(rank)) for rank in range(6)]
    gather.add_reply(3, 7, replies[3])
    for ranks in ([5, 1], [4, 0]):
        assert gather.add_early_replies(ranks, create_columns([replies[rank] for rank in ranks]))
    assert gather.add_reply(2, 7, replies[2])
    assert gather.list_values("summand") == [0, 1, 2, 3, 4, 5]
    assert gather.get_replies() == replies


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
    gather = Gather(7, 4)
    gather.add_reply(0, 7, Reduced(7))
    is_added = gather.add_early_replies(ranks, create_columns([*map(Reduced, request_ids)]))
    assert (is_added, set(filter(gather.has_reply, range(4)))) == (
        len(expected_ranks) > 1,
        expected_ranks,
    )
