"""Repairs of a two-level all-reduce whose members ask only their neighbors."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest
from collective.cluster import Cluster, Round, wait_until

from epochfence.collective import Topology, Tuning, collective
from epochfence.collective.send_queue import Priority, SendQueue
from epochfence.repair.download import INVENTORY_TIMEOUT_SECONDS, ResultDownload
from epochfence.repair.server import AttemptKey, Results

SIZE, LOST_GROUP = 30_000, 4


@pytest.fixture
def repair_reduce(serve_results, monkeypatch):
    monkeypatch.setattr(collective, "MAX_FULL_REPAIR_GROUPS", 0)
    # All members share one interpreter, so their inventories can be late.
    monkeypatch.setattr("epochfence.repair.download.INVENTORY_TIMEOUT_SECONDS", 60)
    add_frame = SendQueue.add_frame

    def interrupt_and_repair(group_count, copy_count):
        """Return the arrays and the ended downloads. Each result is on `copy_count` members."""

        def add_unless_held(queue, peer, payload, priority):
            if priority < Priority.FIRST_COPY + copy_count - 1:
                add_frame(queue, peer, payload, priority)

        monkeypatch.setattr(SendQueue, "add_frame", add_unless_held)
        tuning = Tuning(Topology.TWO_LEVEL, 1, frame_bytes=8192, min_resumable_bytes=1)
        with closing(Cluster(range(group_count), tuning)) as cluster:
            cluster.set_epoch(1)
            arrays, members = (
                cluster.start_round(Round(range(group_count), (SIZE,)), 1),
                cluster.members,
            )

            def count_results():
                return sum(span[2] for m in members.values() for span in m.finished_spans[:])

            wait_until(lambda: count_results() == copy_count * SIZE)
            results, downloads = {}, {}
            for group, member in members.items():
                member.abort()
                key = AttemptKey("job", 1, 0, 1)
                results[group] = Results(key, arrays.outputs[group], member.finished_spans)
            del results[LOST_GROUP]
            addresses = {group: serve_results(each) for group, each in results.items()}
            for group, own in results.items():
                holders = members[group].find_result_holders({LOST_GROUP})
                sources, relayed = (
                    {g: addresses[g] for g in holders},
                    members[group].list_relayed_ranges(),
                )
                downloads[group] = ResultDownload(own, sources, "token", relayed)
        with ThreadPoolExecutor(group_count) as pool:
            list(pool.map(ResultDownload.complete_results, downloads.values()))
        return arrays, downloads

    return interrupt_and_repair


@pytest.mark.parametrize("group_count", [9, 11])
def test_all_survivors_repair_once_each_result_has_a_copy(repair_reduce, group_count):
    arrays, downloads = repair_reduce(group_count, copy_count=2)
    for group, download in downloads.items():
        assert not download.is_result_lost
        np.testing.assert_array_equal(arrays.outputs[group][0], arrays.expected[0])


def test_column_of_the_lost_group_reports_its_uncopied_results(repair_reduce):
    _, downloads = repair_reduce(9, copy_count=1)
    assert [group for group, download in downloads.items() if download.is_result_lost] == [1, 7]


def test_late_inventory_is_no_lost_result(repair_reduce, monkeypatch):
    timeout = INVENTORY_TIMEOUT_SECONDS
    monkeypatch.setattr("epochfence.repair.download.INVENTORY_TIMEOUT_SECONDS", timeout)
    has_ended = threading.Event()

    def connect_late(download, address):
        has_ended.wait(60)
        raise TimeoutError(address)

    monkeypatch.setattr(ResultDownload, "_connect_source", connect_late)
    _, downloads = repair_reduce(9, copy_count=2)
    has_ended.set()
    assert not any(download.is_result_lost for download in downloads.values())
