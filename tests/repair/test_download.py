"""Copies of missing results between members in one process."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from jobs.support import wait_for_result
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from epochfence.protocol.records import Address
from epochfence.repair import download
from epochfence.repair.coverage import Coverage
from epochfence.repair.download import ResultDownload
from epochfence.repair.server import AttemptKey, Results
from epochfence.transport.sockets import create_listener

TOKEN, KEY = "token", AttemptKey("job", 3, 1, 7)
UPDATE = [np.arange(400_000, dtype=np.float32), np.arange(3.0)]
WITHHELD = (1, 0, 3)
QUARTERS = [(0, start, 100_000) for start in range(0, 400_000, 100_000)]


def create_results(parts, key=KEY):
    outputs, spans = [np.full_like(array, np.nan) for array in UPDATE], []
    for segment, start, count in parts:
        values = outputs[segment][start : start + count] = UPDATE[segment][start : start + count]
        spans.append((segment, start, count, xxh3_64_intdigest(values.tobytes())))
    return Results(key, outputs, spans)


def download_results(own, addresses):
    spans = ResultDownload(own, dict(enumerate(addresses)), TOKEN).complete_results()
    if spans is not None:
        assert all(map(np.array_equal, own.outputs, UPDATE))
    return spans


def test_results_of_several_sources_and_sizes_complete_the_update(serve_results):
    sources = [[*QUARTERS[1:3], WITHHELD], [(0, 200_000, 200_000)], QUARTERS[:2]]
    addresses = [serve_results(create_results(parts)) for parts in sources]
    assert download_results(create_results([(0, 250_000, 10), QUARTERS[0]]), addresses)


def test_late_results_are_not_requested(serve_results):
    source = create_results([*QUARTERS, WITHHELD])
    late_results = [(span, source.get_bytes(span).copy()) for span in source.spans[1:3]]
    source.outputs[0][100_000:300_000] = 0  # A request for these would fail its checksum.
    own = create_results(QUARTERS[:1])
    own = Results(KEY, own.outputs, own.spans, late_results)
    assert download_results(own, [serve_results(source)])


def test_slice_and_its_parts_are_not_both_requested(serve_results, monkeypatch):
    """The source of the whole slice answers once the other one has been asked for a part."""
    is_part_claimed, requested = threading.Event(), []
    claim_spans = ResultDownload._claim_spans

    def claim_in_order(self, current, remaining, min_bytes):
        if remaining and remaining[0][1][2] == 400_000:
            is_part_claimed.wait(10)
        request = claim_spans(self, current, remaining, min_bytes)
        requested.extend(span[:3] for span in request.values())
        is_part_claimed.set()
        return request

    monkeypatch.setattr(ResultDownload, "_claim_spans", claim_in_order)
    monkeypatch.setattr(download, "MIN_OVERDUE_SECONDS", 60)
    monkeypatch.setattr(download, "LATE_INVENTORY_SECONDS", 60)
    addresses = [serve_results(create_results(parts)) for parts in (QUARTERS, [(0, 0, 400_000)])]
    assert download_results(create_results([QUARTERS[0], WITHHELD]), addresses)
    assert sorted(requested) == QUARTERS[1:]


def test_slice_is_requested_whole_if_no_source_has_its_missing_part(serve_results):
    source = create_results([(0, 0, 400_000), WITHHELD])
    assert download_results(create_results(QUARTERS[1:]), [serve_results(source)])


def test_result_of_another_column_arrives_through_its_relay(serve_results):
    """The relay starts its repair only once the member has copied all that it had before."""
    owner = create_results(QUARTERS[2:])
    relay, own = create_results([QUARTERS[1], WITHHELD]), create_results(QUARTERS[:1])
    relay_sources = {0: serve_results(own), 1: serve_results(owner)}
    with ThreadPoolExecutor() as pool:
        repair = ResultDownload(own, {0: serve_results(relay)}, TOKEN, [])
        spans = pool.submit(repair.complete_results)
        wait_for_result(lambda: not np.isnan(own.outputs[1]).any(), poll_seconds=0.005)
        assert ResultDownload(relay, relay_sources, TOKEN, QUARTERS[2:]).complete_results()
        assert spans.result()
    assert all(map(np.array_equal, own.outputs, UPDATE))


@pytest.mark.parametrize(("relayed", "is_lost"), [(QUARTERS[2], False), (QUARTERS[3], True)])
def test_only_its_relay_reports_a_result_as_lost(serve_results, monkeypatch, relayed, is_lost):
    monkeypatch.setattr(download, "RELAY_TIMEOUT_SECONDS", 0.1)
    sources = {0: serve_results(create_results([*QUARTERS[:3], WITHHELD]))}
    repair = ResultDownload(create_results([]), sources, TOKEN, [relayed])
    assert repair.complete_results() is None
    assert repair.is_result_lost == is_lost


def test_update_is_incomplete_without_the_withheld_block(serve_results):
    own = create_results(QUARTERS[:1])
    assert download_results(own, [serve_results(create_results(QUARTERS))]) is None
    assert np.isnan(own.outputs[0][-1])


@pytest.mark.parametrize("change", [{"job_id": "other"}, {"epoch": 2}, {"attempt": 0}, {"step": 6}])
def test_results_of_another_attempt_are_not_used(serve_results, change):
    source = create_results([*QUARTERS, WITHHELD], replace(KEY, **change))
    assert download_results(create_results(QUARTERS), [serve_results(source)]) is None


@pytest.mark.parametrize("has_intact_copy", [False, True])
def test_corrupt_result_is_taken_from_another_source_or_not_at_all(serve_results, has_intact_copy):
    corrupt = create_results([*QUARTERS, WITHHELD])
    corrupt.outputs[0][::1000] += 1
    sources = [corrupt, create_results([*QUARTERS[not has_intact_copy :], WITHHELD])]
    spans = download_results(create_results([]), list(map(serve_results, sources)))
    assert (spans is not None) == has_intact_copy


def test_silent_source_does_not_prevent_the_repair(serve_results):
    with create_listener("127.0.0.1", [0], TOKEN) as silent:
        source = serve_results(create_results([*QUARTERS, WITHHELD]))
        assert download_results(create_results([]), [Address(*silent.getsockname()), source])


@pytest.mark.parametrize("relayed_ranges", [None, QUARTERS[:1]])
def test_late_inventory_is_used_if_no_other_suffices(serve_results, monkeypatch, relayed_ranges):
    """The only source is connected to once the round's first wait has expired."""
    monkeypatch.setattr(download, "INVENTORY_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(download, "SILENCE_TIMEOUT_SECONDS", 60)
    sources = {0: serve_results(create_results([*QUARTERS, WITHHELD]))}
    repair = ResultDownload(create_results([]), sources, TOKEN, relayed_ranges)
    has_expired = threading.Event()
    wait_for, connect_source = repair._condition.wait_for, repair._connect_source

    def wait_and_record(predicate, timeout=None):
        result = wait_for(predicate, timeout)
        has_expired.set()
        return result

    repair._condition.wait_for = wait_and_record
    repair._connect_source = lambda address: has_expired.wait(60) and connect_source(address)
    assert repair.complete_results()
    assert not repair.is_result_lost


def test_request_to_a_stopped_source_is_repeated_before_its_timeout(serve_results, monkeypatch):
    """The second source answers only once the first has stopped with an open request."""
    monkeypatch.setattr(download, "SILENCE_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(download, "LATE_INVENTORY_SECONDS", 60)
    monkeypatch.setattr(download, "INVENTORY_TIMEOUT_SECONDS", 60)
    has_stopped, may_continue = threading.Event(), threading.Event()
    eighths = [(0, start, 50_000) for start in range(0, 400_000, 50_000)]

    class StoppedResults(Results):
        def get_bytes(self, span):
            has_stopped.set()
            may_continue.wait(30)
            return super().get_bytes(span)

    class LateResults(Results):
        def get_bytes(self, span):
            assert has_stopped.wait(30)
            return super().get_bytes(span)

    whole = create_results([*eighths, WITHHELD])
    sources = [kind(KEY, whole.outputs, whole.spans) for kind in (StoppedResults, LateResults)]
    start_time = time.monotonic()
    try:
        spans = download_results(create_results([]), list(map(serve_results, sources)))
    finally:
        may_continue.set()
    assert sorted(spans) == sorted(whole.spans)
    assert time.monotonic() - start_time < 20


def test_source_with_a_result_outside_the_update_is_ignored(serve_results):
    source = create_results([*QUARTERS, WITHHELD])
    source.spans.append((0, 399_999, 2, 0))
    assert download_results(create_results([]), [serve_results(source)]) is None


@pytest.mark.parametrize("seed", range(5))
def test_coverage_equals_a_set_of_elements(seed):
    generator, lengths, elements = random.Random(seed), [12, 5], set()
    coverage = Coverage(lengths, [])
    for _ in range(60):
        segment = generator.randrange(2)
        start = generator.randrange(lengths[segment])
        count = generator.randint(1, min(3, lengths[segment] - start))
        added = {(segment, index) for index in range(start, start + count)}
        assert coverage.has_span((segment, start, count, 0)) == (added <= elements)
        coverage.add_span((segment, start, count, 0))
        elements |= added
        assert coverage.is_complete == (len(elements) == sum(lengths))
