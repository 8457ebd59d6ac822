"""The erasure code of updates: its rows, their placement on stripes, and their parities.

A symbol is a chunk or a parity. Parities have the indexes above an object's chunks.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from typing import NamedTuple

from epochfence.protocol.erasure_code import MAX_DATA_COUNT, PARITY_COUNT
from epochfence.protocol.records import Stripe
from epochfence.state.manifest import Manifest, get_stripe_chunks
from epochfence.state.memory import BufferPool, allocate_buffer, map_parallel
from epochfence.storage.galois_field import combine_chunks, create_generator_matrix, invert_matrix

_get_generator_matrix = cache(create_generator_matrix)


class CodeRow(NamedTuple):
    """Any `len(chunks)` of these symbols determine the others."""

    chunks: range
    parities: range


def _count_rows(chunk_count: int, data_count: int) -> int:
    return -(-chunk_count // data_count)


def _get_parity_offset(chunk_count: int, data_count: int) -> int:
    """Each `data_count` has indexes of its own, since two epochs may store one update."""
    return (data_count - 1) * (chunk_count + PARITY_COUNT)


def get_symbol_limit(chunk_count: int) -> int:
    return _get_parity_offset(chunk_count, MAX_DATA_COUNT + 1)


def _get_row(chunk_count: int, data_count: int, row_index: int) -> CodeRow:
    """The chunks of a row are far apart, so that a stripe consists of few ranges."""
    row_count = _count_rows(chunk_count, data_count)
    first_parity = _get_parity_offset(chunk_count, data_count) + row_index
    parities = range(first_parity, first_parity + PARITY_COUNT * row_count, row_count)
    return CodeRow(range(row_index, chunk_count, row_count), parities)


def find_row(chunk_count: int, parity_index: int) -> CodeRow:
    quotient, offset = divmod(parity_index, chunk_count + PARITY_COUNT)
    return _get_row(chunk_count, quotient + 1, offset % _count_rows(chunk_count, quotient + 1))


def list_rows(chunk_count: int, symbols: Iterable[int]) -> list[CodeRow]:
    """Return the rows of the parities among `symbols`."""
    indexes = sorted(index for index in symbols if index >= get_first_parity(chunk_count))
    return list(dict.fromkeys(find_row(chunk_count, index) for index in indexes))


def get_first_parity(chunk_count: int) -> int:
    return _get_parity_offset(chunk_count, 2)


def get_stripe_symbols(chunk_count: int, stripe: Stripe) -> list[int]:
    """Return the symbols of `stripe` in file order: the chunks are last, since one may be short."""
    if stripe.data_count == 1:
        return get_stripe_chunks(chunk_count, stripe)
    row_count = _count_rows(chunk_count, stripe.data_count)
    chunks: list[int] = []
    parities: list[int] = []
    for row_index in range(row_count):
        row = _get_row(chunk_count, stripe.data_count, row_index)
        column = (stripe.index - row_index * stripe.count // row_count) % stripe.count
        if column < stripe.data_count:
            chunks += row.chunks[column:][:1]
        else:
            parities += row.parities[column - stripe.data_count :][:1]
    return sorted(parities) + sorted(chunks)


def find_rebuildable_chunks(chunk_count: int, symbols: set[int]) -> set[int]:
    """Return the chunks that are among `symbols` or follow from them."""
    known, rows, previous_count = set(symbols), list_rows(chunk_count, symbols), 0
    while len(known) > previous_count:
        previous_count = len(known)
        for row in rows:
            if len(known.intersection((*row.chunks, *row.parities))) >= len(row.chunks):
                known.update(row.chunks)
    return known.intersection(range(chunk_count))


def _get_coefficients(row: CodeRow) -> dict[int, bytes]:
    matrix = _get_generator_matrix(len(row.chunks), PARITY_COUNT)
    return dict(zip((*row.chunks, *row.parities), matrix, strict=True))


def encode_stripe(
    chunks: Sequence[memoryview], stripe: Stripe, pool: BufferPool
) -> list[memoryview]:
    """Return the content of `get_stripe_symbols`. Only the parities are in new memory."""
    indexes, chunk_bytes = get_stripe_symbols(len(chunks), stripe), len(chunks[0]) if chunks else 0
    parity_count = sum(index >= len(chunks) for index in indexes)
    buffer = pool.acquire_buffer(parity_count * chunk_bytes).data

    def encode_parity(position: int) -> memoryview:
        row = find_row(len(chunks), index := indexes[position])
        target = buffer[position * chunk_bytes :][:chunk_bytes]
        combine_chunks(_get_coefficients(row)[index], [chunks[i] for i in row.chunks], target)
        return target

    parities = map_parallel(encode_parity, range(parity_count), len(buffer))
    return parities + [chunks[index] for index in indexes[parity_count:]]


def decode_row(
    manifest: Manifest, row: CodeRow, symbols: Mapping[int, memoryview]
) -> dict[int, memoryview] | None:
    """Return the chunks that `symbols` lack, or None if one does not match its digest.

    `symbols` has `len(row.chunks)` symbols of `row`.
    """
    coefficients = _get_coefficients(row)
    inverse = invert_matrix([coefficients[index] for index in symbols])
    chunks = {}
    for index, weights in zip(row.chunks, inverse, strict=True):
        if index not in symbols:
            chunks[index] = allocate_buffer(manifest.get_chunk_bytes(index)).data
            combine_chunks(weights, list(symbols.values()), chunks[index])
            if not manifest.verify_chunk(index, chunks[index]):
                return None
    return chunks
