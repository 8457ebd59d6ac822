"""The erasure code's arithmetic, and its placement on stripes."""

from itertools import combinations

import numpy as np
import pytest

from epochfence.protocol.erasure_code import choose_data_count
from epochfence.protocol.records import Stripe, order_holders
from epochfence.state.manifest import Manifest, compute_digests, split_chunks
from epochfence.state.memory import BufferPool
from epochfence.storage import parity

CHUNK_BYTES = 4096


def create_object(byte_count: int) -> tuple[Manifest, list[memoryview]]:
    chunks = split_chunks(memoryview(np.random.default_rng(0).bytes(byte_count)), CHUNK_BYTES)
    return Manifest((), byte_count, CHUNK_BYTES, compute_digests(chunks)), chunks


def encode_symbols(chunks: list[memoryview], stripe: Stripe) -> dict[int, memoryview]:
    views = parity.encode_stripe(chunks, stripe, BufferPool(0))
    return dict(zip(parity.get_stripe_symbols(len(chunks), stripe), views, strict=True))


def plan_stripes(group_count: int) -> dict[int, Stripe]:
    holders = order_holders(range(group_count))
    data_count = choose_data_count(holders, {group: [f"/host-{group}"] for group in holders})
    return {group: Stripe(index, group_count, data_count) for index, group in enumerate(holders)}


@pytest.mark.parametrize("last_chunk_bytes", [1, 63, CHUNK_BYTES])
@pytest.mark.parametrize("group_count", [4, 5, 8, 9, 13])
def test_any_two_stripes_are_rebuilt_from_the_others(group_count, last_chunk_bytes):
    manifest, chunks = create_object(130 * CHUNK_BYTES + last_chunk_bytes)
    stripes = [encode_symbols(chunks, stripe) for stripe in plan_stripes(group_count).values()]
    for kept in combinations(stripes, group_count - 2):
        symbols = {index: view for stripe in kept for index, view in stripe.items()}
        for row in parity.list_rows(len(chunks), symbols):
            indexes = [index for index in (*row.chunks, *row.parities) if index in symbols]
            inputs = {index: symbols[index] for index in indexes[: len(row.chunks)]}
            symbols |= parity.decode_row(manifest, row, inputs)
        assert [bytes(symbols[index]) for index in range(len(chunks))] == list(map(bytes, chunks))


def test_stored_parities_are_those_of_raid_6():
    """Stored stripes must outlast a change of the library."""
    _, chunks = create_object(6 * CHUNK_BYTES - 5)
    expected_sum = expected_weighted_sum = np.zeros(CHUNK_BYTES, np.uint8)
    for chunk in reversed(chunks):
        data = np.frombuffer(bytes(chunk).ljust(CHUNK_BYTES, b"\0"), np.uint8)
        doubled = (expected_weighted_sum << 1) ^ (expected_weighted_sum >> 7) * np.uint8(0x1D)
        expected_sum, expected_weighted_sum = expected_sum ^ data, doubled ^ data
    assert encode_symbols(chunks, Stripe(6, 8, 6)) == {40: expected_sum.tobytes()}
    assert encode_symbols(chunks, Stripe(7, 8, 6)) == {41: expected_weighted_sum.tobytes()}
    expected_symbols = [313, 322, 0, 1, 19, 28, 37, 45, 46, 54]
    assert parity.get_stripe_symbols(60, Stripe(0, 8, 6)) == expected_symbols


def test_corrupt_parity_gives_no_chunk():
    manifest, chunks = create_object(2 * CHUNK_BYTES)
    ((index, view),) = encode_symbols(chunks, Stripe(2, 4, 2)).items()
    row = parity.find_row(2, index)
    assert parity.decode_row(manifest, row, {0: chunks[0], index: view}) == {1: chunks[1]}
    view[7] ^= 1
    assert parity.decode_row(manifest, row, {0: chunks[0], index: view}) is None


@pytest.mark.parametrize("chunk_count", [129, 200, 256, 1431])
@pytest.mark.parametrize("group_count", range(4, 17))
def test_any_two_groups_or_an_adjacent_third_may_be_lost(group_count, chunk_count):
    stripes = plan_stripes(group_count)
    symbols = {group: parity.get_stripe_symbols(chunk_count, stripes[group]) for group in stripes}
    ids = range(group_count)
    thirds = (ids[start:][: group_count // 3] for start in range(group_count))
    for lost in (*combinations(stripes, 2), *thirds):
        kept = {index for group in stripes if group not in lost for index in symbols[group]}
        assert len(parity.find_rebuildable_chunks(chunk_count, kept)) == chunk_count
    limit = 1 / (group_count - 2) + 0.01 if group_count <= 8 else 0.2
    assert sum(map(len, symbols.values())) / group_count <= limit * chunk_count


def test_three_lost_stripes_of_a_row_are_not_rebuildable():
    kept = {i for index in range(5) for i in parity.get_stripe_symbols(256, Stripe(index, 8, 6))}
    assert parity.find_rebuildable_chunks(256, kept) == {index for index in kept if index < 256}


@pytest.mark.parametrize(
    ("format_paths", "expected_count"),
    [
        (lambda group: [f"/host-{group}"], 6),
        (lambda group: ["/host"], 6),
        (lambda group: [f"site/rack-{group}/host-{group}"], 6),
        (lambda group: [f"/host-{group // 2}"], 1),
        (lambda group: [f"zone-{group % 3}/host-{group}"], 1),
        (lambda group: [f"rack-{group}/host-{group}", f"rack-{group // 2}/other-{group}"], 1),
    ],
)
def test_holders_that_fail_together_keep_copies(format_paths, expected_count):
    paths = {group: format_paths(group) for group in range(8)}
    assert choose_data_count(order_holders(paths), paths) == expected_count
