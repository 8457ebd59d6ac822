"""Several members under broken connections, partitions, slow links and epoch changes."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, FIRST_EXCEPTION, wait
from contextlib import closing, contextmanager

import numpy as np
import pytest
from collective.cluster import JOB_ID, Cluster, Round, wait_until
from collective.relay import Relay, shut_down_sockets
from jobs.support import TIMEOUT_SECONDS

from epochfence.collective import CollectiveError, Topology, Tuning
from epochfence.collective.reduction import InputProgress

LONGER_THAN_SILENCE_SECONDS = 1.6
MAX_ATTEMPTS = 10


@contextmanager
def create_relayed_cluster(topology: Topology) -> Iterator[tuple[Cluster, Relay]]:
    """Yield three connected groups. The connection from 0 to 1 passes through the relay."""
    with (
        closing(Cluster(range(3), Tuning(topology, 1))) as cluster,
        closing(Relay(cluster.addresses[1])) as relay,
    ):
        cluster.addresses[1] = relay.address
        cluster.set_epoch(1)
        cluster.start_round(Round(range(3), (100,)), 0).check_results()
        yield cluster, relay


def delay_bytes(data: bytes) -> bytes:
    time.sleep(len(data) / 400_000)
    return data


def get_reports(cluster: Cluster) -> set[tuple[int, int]]:
    members = cluster.members.items()
    return {(group, peer) for group, member in members for peer in member.get_unreachable()}


@pytest.mark.parametrize("topology", [Topology.DIRECT, Topology.STAR])
@pytest.mark.parametrize("directions", [["upstream"], ["downstream"], ["upstream", "downstream"]])
@pytest.mark.parametrize("encryption", ["on", "off"])
def test_black_hole_is_reported(
    topology: Topology, directions: list[str], encryption: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("EPOCHFENCE_ENCRYPTION", encryption)
    with create_relayed_cluster(topology) as (cluster, relay):
        relay.filters.update(dict.fromkeys(directions, lambda _: b""))
        arrays = cluster.start_round(Round(range(3), (100,)), 1)
        wait_until(lambda: get_reports(cluster))
        assert get_reports(cluster) <= {(0, 1), (1, 0)}
        relay.filters.update(dict.fromkeys(directions, bytes))
        done = wait(arrays.futures.values(), TIMEOUT_SECONDS, FIRST_EXCEPTION).done
        assert any(isinstance(future.exception(), CollectiveError) for future in done)
        cluster.start_round(arrays, 1, attempt=1)
        if encryption == "on":  # Lost frames close the connection, which one side may learn late.
            run_until_success(cluster, arrays, 1, 1, max_attempts=2)
        arrays.check_results()


def test_silent_peer_is_reported_only_once_no_other_data_arrives() -> None:
    with (
        closing(Cluster(range(3), Tuning(Topology.DIRECT, 1))) as cluster,
        closing(Relay(cluster.addresses[1])) as silent_relay,
        closing(Relay(cluster.addresses[2])) as slow_relay,
    ):
        cluster.addresses.update({1: silent_relay.address, 2: slow_relay.address})
        cluster.set_epoch(1)
        cluster.start_round(Round(range(3), (100,)), 1).check_results()
        slow_relay.filters["downstream"] = delay_bytes
        silent_relay.filters.update(upstream=lambda _: b"", downstream=lambda _: b"")
        cluster.start_round(Round(range(3), (900_000,)), 2)  # 3 s of data from group 2.
        time.sleep(LONGER_THAN_SILENCE_SECONDS)
        assert not get_reports(cluster)
        wait_until(lambda: get_reports(cluster) == {(0, 1), (1, 0)})


def test_member_that_only_sends_never_reports_its_busy_receivers() -> None:
    with (
        closing(Cluster(range(3), Tuning(Topology.DIRECT, 1))) as cluster,
        closing(Relay(cluster.addresses[2])) as relay,
    ):
        cluster.addresses[2] = relay.address
        cluster.set_epoch(1)
        cluster.start_round(Round(range(3), (100,)), 1).check_results()
        relay.filters["downstream"] = delay_bytes
        # Each slice is one frame of 2.6 s, before whose end group 2 gets no result.
        cluster.start_round(Round(range(3), (780_000,)), 2)
        for _ in range(120):
            time.sleep(0.02)
            assert not get_reports(cluster)


@pytest.mark.parametrize("topology", [Topology.DIRECT, Topology.STAR])
@pytest.mark.parametrize("is_aborted", [False, True])
def test_slow_link_is_not_reported(topology: Topology, is_aborted: bool) -> None:
    with create_relayed_cluster(topology) as (cluster, relay):
        relay.filters.update(upstream=delay_bytes, downstream=delay_bytes)
        arrays = cluster.start_round(Round(range(3), (600_000,)), 1)
        if is_aborted:
            time.sleep(0.1)
            cluster.members[1].abort()
        deadline = time.monotonic() + LONGER_THAN_SILENCE_SECONDS
        while time.monotonic() < deadline:
            assert not get_reports(cluster)
            time.sleep(0.02)
        relay.filters.update(upstream=bytes, downstream=bytes)
        if is_aborted:
            cluster.start_round(arrays, 1, attempt=1)
        arrays.check_results()


@pytest.mark.parametrize("topology", [Topology.DIRECT, Topology.TREE, Topology.TWO_LEVEL])
def test_late_members_are_not_reported(topology: Topology) -> None:
    with closing(Cluster(range(6), Tuning(topology))) as cluster:
        peers = cluster.addresses
        for group in range(5):
            cluster.members[group].set_epoch(JOB_ID, 1, peers)
        arrays = cluster.start_round(Round(range(6), (2_000_000,)), 0, groups=[0, 2, 3, 4])
        time.sleep(LONGER_THAN_SILENCE_SECONDS)
        assert not get_reports(cluster)
        cluster.members[5].set_epoch(JOB_ID, 1, peers)
        cluster.start_round(arrays, 0, groups=[1, 5]).check_results()


@pytest.mark.parametrize("group", [0, 1])
def test_absent_peer_is_reported_until_it_restarts(group: int) -> None:
    with closing(Cluster(range(2))) as cluster:
        cluster.members[1 - group].close()
        cluster.set_epoch(1)
        arrays = cluster.start_round(Round(range(2), (10,)), 0, groups=[group])
        wait_until(lambda: get_reports(cluster) == {(group, 1 - group)})
        cluster.restart_member(1 - group)
        cluster.members[1 - group].set_epoch(JOB_ID, 1, cluster.addresses)
        cluster.start_round(arrays, 0, groups=[1 - group]).check_results()


def test_idle_connections_are_restored_without_failure() -> None:
    with closing(Cluster(range(3), Tuning(lane_count=1))) as cluster:
        cluster.set_epoch(1)
        for step in range(3):
            cluster.start_round(Round(range(3), (50_000,), seed=step), step).check_results()
            broken, cluster.accepted = cluster.accepted, []
            shut_down_sockets(broken)
            wait_until(lambda: len(cluster.accepted) == 3)


def test_epoch_change_keeps_surviving_connections() -> None:
    with closing(Cluster(range(4), Tuning(lane_count=1))) as cluster:
        cluster.set_epoch(1)
        cluster.start_round(Round(range(4), (50_000,)), 0).check_results()
        cluster.restart_member(3)
        cluster.set_epoch(2, range(3))
        cluster.start_round(Round(range(3), (50_000,)), 1).check_results()
        assert sum(accepted.fileno() >= 0 for accepted in cluster.accepted[:6]) == 3
        cluster.set_epoch(3)
        cluster.start_round(Round(range(4), (50_000,), range(3)), 2).check_results()


def test_closed_peer_fails_the_operation() -> None:
    with closing(Cluster(range(3), Tuning(lane_count=1, frame_bytes=1024))) as cluster:
        cluster.set_epoch(1)
        # Group 2 never starts, so the operation stops at the end of the first window.
        arrays = cluster.start_round(Round(range(3), (50_000,), [0, 1]), 0, groups=[0, 1])
        wait_until(lambda: not np.isnan(arrays.outputs[0][0][0]))
        cluster.members[1].close()
        assert arrays.futures[1].cancelled()
        with pytest.raises(CollectiveError) as raised:
            arrays.futures[0].result(TIMEOUT_SECONDS)
        assert raised.value.peers == (1,)


@pytest.mark.parametrize("seed", range(12))
def test_random_churn_never_gives_a_wrong_result(seed: int) -> None:
    generator = random.Random(seed)
    topology = list(Topology)[seed % len(Topology)]
    tuning = Tuning(topology, 2, frame_bytes=16 << 10, window_blocks=2, min_lane_bytes=20_000)
    with closing(Cluster(range(7), tuning)) as cluster:
        epoch, attempt, groups = 1, 0, list(range(7))
        cluster.set_epoch(epoch)
        for step in range(25):
            sizes = (generator.choice([1, 500, 150_000]), generator.randrange(5))
            contributors = generator.sample(groups, generator.randint(1, len(groups)))
            arrays = Round(groups, sizes, contributors, seed=step)
            cluster.start_round(arrays, step, attempt, generator.sample(groups, len(groups)))
            time.sleep(generator.random() * 0.005)
            fault = generator.choice(["abort", "epoch", "restart", "disconnect"])
            if fault == "disconnect":
                sockets = [accepted for accepted in cluster.accepted if accepted.fileno() >= 0]
                shut_down_sockets(generator.sample(sockets, min(3, len(sockets))))
                run_until_success(cluster, arrays, step, attempt)
            else:
                abort_and_overwrite(cluster, arrays, generator)
            if fault == "restart":
                cluster.restart_member(generator.randrange(7))
            if fault in ("epoch", "restart"):
                epoch, groups = epoch + 1, generator.sample(range(7), generator.randint(1, 7))
                cluster.set_epoch(epoch, groups)
            attempt += MAX_ATTEMPTS
        arrays = cluster.start_round(Round(groups, (150_000,)), 25, attempt)
        run_until_success(cluster, arrays, 25, attempt)


def run_until_success(
    cluster: Cluster, arrays: Round, step: int, first_attempt: int, max_attempts: int = MAX_ATTEMPTS
) -> None:
    """Repeat a started operation after each failure, as the service does."""
    for attempt in range(first_attempt + 1, first_attempt + max_attempts):
        done, pending = wait(arrays.futures.values(), TIMEOUT_SECONDS, FIRST_EXCEPTION)
        if not any(future.exception() for future in done):
            assert not pending, "the operation neither completed nor failed"
            break
        for member in cluster.members.values():
            member.abort()
        cluster.start_round(arrays, step, attempt)
    arrays.check_results()


def abort_and_overwrite(cluster: Cluster, arrays: Round, generator: random.Random) -> None:
    """Overwrite each member's inputs right after its abort, while the others still run."""
    for group in generator.sample(arrays.groups, len(arrays.groups)):
        cluster.members[group].abort()
        for array in arrays.inputs.get(group, []):
            array[:] = np.nan
        time.sleep(generator.random() * 0.002)
    assert not wait(arrays.futures.values(), TIMEOUT_SECONDS).not_done
    for group, future in arrays.futures.items():
        if not future.cancelled() and future.exception() is None:
            arrays.check_group(group)


@pytest.mark.parametrize("topology", Topology)
@pytest.mark.parametrize("sizes", [(1,), (3_000_000, 1000)], ids=["one block", "many blocks"])
def test_no_group_completes_before_a_verification(topology: Topology, sizes) -> None:
    with closing(Cluster(range(5), Tuning(topology))) as cluster:
        cluster.set_epoch(1)
        for attempt in range(2):
            arrays = Round(range(5), sizes)
            ranges = [(i, int(i == 0), len(array)) for i, array in enumerate(arrays.inputs[3])]
            progress = arrays.progress[3] = InputProgress(ranges)
            cluster.start_round(arrays, 1, attempt)
            assert not wait(arrays.futures.values(), 0.3, FIRST_COMPLETED).done
        progress.add_ranges([(0, 0, 1)])
        arrays.check_results()
        cluster.start_round(arrays, 2, attempt).check_results()


def test_idle_connection_carries_keepalives_for_a_nat() -> None:
    with create_relayed_cluster(Topology.DIRECT) as (cluster, relay):
        parts = []
        relay.filters["upstream"] = lambda data: parts.append(data) or data
        wait_until(lambda: len(parts) >= 3)
        cluster.start_round(Round(range(3), (100,)), 1).check_results()
