"""Members that hold the GIL while their aggregator fails."""

import asyncio
from types import SimpleNamespace

import pytest
from aggregator.test_rank_links import create_join

from epochfence.aggregator.frames import Registration
from epochfence.aggregator.node import Aggregator
from epochfence.group import rank_connections
from epochfence.group.machine import GroupMachine
from epochfence.group.session import LeaderIdentity
from epochfence.protocol.records import Address, HardState, ProgressRecord, Term
from epochfence.protocol.service_messages import Hello, KeepAlive, ProcessExited, Welcome
from epochfence.quorum.aggregators import ServiceAggregators
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.state import JobState
from epochfence.rank import watchdog
from epochfence.testing.simulator.job import ENDLESS_STEP, SERVICE_AGGREGATOR_SEEDS, Job
from epochfence.testing.simulator.world import World
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel

LEADER, AGGREGATOR = Address("leader", 1), Address("aggregator", 2)
KEEP_ALIVE = KeepAlive(0, 1, 1)


def start_aggregated_job(seed):
    """Return the job, and the aggregator that carries the session of group 1."""
    job = Job(world := World(seed, None))
    job.final_step, job.has_distinct_states = ENDLESS_STEP, False
    job.operator.restart_processes(list(range(job.settings.group_count)))
    world.run_until(8.0)
    process = job.members[0][0].leader.service_aggregator
    assert process.children
    return job, process


def stall_member(job, member, seconds):
    member.is_paused = True
    job.world.run_until(job.world.now + seconds)
    member.resume()


def count_removals(job):
    return job.services[0].machine.get_status().counters["removals"]


@pytest.mark.parametrize("seed", SERVICE_AGGREGATOR_SEEDS[:6])
@pytest.mark.parametrize("stall_seconds", [0.3, 0.7])
def test_leader_that_has_stalled_leaves_a_paused_aggregator(seed, stall_seconds):
    job, process = start_aggregated_job(seed)
    first_step, process.is_paused = job.invariants.saved_step, True
    stall_member(job, job.members[1][0], stall_seconds)
    job.world.run_until(job.world.now + 6.0)
    assert count_removals(job) == 0 and job.invariants.saved_step > first_step


@pytest.mark.parametrize("seed", SERVICE_AGGREGATOR_SEEDS[:6])
def test_leader_that_has_stalled_keeps_its_session_behind_a_working_aggregator(seed):
    job, _ = start_aggregated_job(seed)
    context = job.members[1][0].leader.machine.context
    session = context.session
    for seconds in (0.6, 0.65, 0.7, 0.75):
        stall_member(job, job.members[1][0], seconds)
        job.world.run_until(job.world.now + 0.3)
    assert (context.session, count_removals(job)) == (session, 0)


@pytest.mark.parametrize("answers_probes", [False, True], ids=["paused", "never-reconnects"])
def test_probes_extend_the_timeout_of_a_silent_leader_at_most_once(answers_probes):
    job, process = start_aggregated_job(SERVICE_AGGREGATOR_SEEDS[0])
    member = job.members[1][0]
    member.is_paused, process.is_paused = not answers_probes, answers_probes
    member.leader._dial_service = lambda _: None
    member.leader.leave_aggregator = lambda: None
    session = job.services[0].machine.state.groups[1].session
    silent_at = job.world.now
    job.world.run_until(silent_at + 5.0)
    assert session.heard_at < silent_at + (1.0 if answers_probes else 0.1)


@pytest.mark.parametrize(
    ("message", "now", "is_accepted"),
    [
        (KeepAlive(1, 0, 7), 29.0, True),
        (KeepAlive(1, 0, 7), 31.0, False),
        (KeepAlive(1, 0, 8), 1.0, False),
        (KeepAlive(2, 0, 7), 1.0, False),
    ],
    ids=["current", "hung", "other-process", "direct-session"],
)
def test_keep_alive_of_a_leader_whose_tunnel_has_closed_counts(message, now, is_accepted):
    state = JobState(QuorumSettings(3, 2), Term(), (), 0.0)
    service, session = ServiceAggregators(Credentials(""), {}, None), state.groups[1].session
    for group in state.groups:
        group.session.open(group.id, Hello(group.id, 0, 1, 7, LEADER), None, 0.0)
        group.close_session()
    service._tunneled.add(1)
    service.record_keep_alive(state, message, now)
    heard = [group.session for group in state.groups if group.session.heard_at == now]
    assert heard == [session] * is_accepted


@pytest.mark.parametrize(
    ("fault", "heartbeat_timeout", "expected_tick"),
    [("", 1, 11), ("", 3, 31), ("busy-rank", 1, 61), ("busy-leader", 1, 61)],
)
def test_disconnected_rank_is_lost_only_after_a_silence(
    monkeypatch, fault, heartbeat_timeout, expected_tick
):
    """The tunnel closes at tick 0, and a GIL hold lasts until tick 50. A tick is 0.1 s."""
    monkeypatch.setattr(rank_connections, "time", SimpleNamespace(monotonic=lambda: 0.0))
    machine = GroupMachine(LeaderIdentity(0, 4, 0, LEADER), HardState(), ProgressRecord(), 0.0)
    connections = rank_connections.RankConnections(machine, None, {}, lambda: None, None)
    connections._start_task = lambda coroutine: coroutine.close()
    machine.service.welcome = Welcome(Term(), None, heartbeat_timeout)
    tunnel = SimpleNamespace(close=lambda: None)
    assert connections._admit_rank(create_join(1), tunnel)
    connections._handle_close(1, tunnel)
    for tick in range(50 if fault == "busy-leader" else 1, expected_tick + 1):
        assert machine.ranks.find_process_id(1) is not None
        if fault == "busy-rank" and tick <= 50:
            machine.handle_rank_message(1, KEEP_ALIVE, tick / 10)
        machine.advance(tick / 10)
        connections.advance(tick / 10)
    assert machine.ranks.find_process_id(1) is None


class RecordingSocket:
    def __init__(self, address, echoes):
        self.address, self._echoes = address, echoes

    def recv(self, byte_count):
        assert self.address == AGGREGATOR, "the leader sends no echo"
        if isinstance(echo := self._echoes.pop(0), OSError):
            raise echo
        return echo

    def close(self):
        pass


@pytest.mark.parametrize(
    ("echoes", "expected"),
    [
        ([b"echo", b"echo"], [AGGREGATOR] * 3),
        ([b"echo", TimeoutError()], [AGGREGATOR, AGGREGATOR, LEADER, LEADER]),
        ([b""], [AGGREGATOR, LEADER, LEADER, LEADER]),
        ([], [LEADER] * 3),
    ],
    ids=["working", "paused", "crashing", "dead"],
)
def test_watchdog_bypasses_an_aggregator_that_does_not_answer(monkeypatch, echoes, expected):
    echoes, receivers = list(echoes), []

    def connect_address(address, *_):
        if address == AGGREGATOR and not echoes:
            raise ConnectionRefusedError
        return RecordingSocket(address, echoes)

    monkeypatch.setattr(watchdog, "connect_blocking", connect_address)
    monkeypatch.setattr(watchdog, "send_frame", lambda link, _: receivers.append(link.address))
    link = watchdog.WatchdogLink(watchdog.Watch(LEADER, "", KEEP_ALIVE, AGGREGATOR))
    for message in (KEEP_ALIVE, KEEP_ALIVE, ProcessExited(0, 1, 1)):
        link.send_message(message)
    assert receivers == expected


def test_aggregator_echoes_and_forwards_a_keep_alive():
    async def forward_keep_alive():
        aggregator, echoes = Aggregator(None, Channel.GROUP, Registration(AGGREGATOR, 1, 2)), []
        aggregator._children[0] = SimpleNamespace(send_message=echoes.append)
        aggregator._add_message(0, KEEP_ALIVE, is_first=True)
        assert (
            echoes == [run.first for run in aggregator._batch.create_frame().runs] == [KEEP_ALIVE]
        )

    asyncio.run(forward_keep_alive())
