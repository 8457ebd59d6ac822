"""Which refusals and network errors end a member."""

import asyncio
import errno
import itertools
import math
import socket
from types import SimpleNamespace

import pytest

from epochfence.errors import ConfigurationError, ForeignJobError, RefusedError
from epochfence.group import dialer
from epochfence.member.settings import load_settings
from epochfence.protocol.records import Address, Term
from epochfence.protocol.service_messages import Refusal
from epochfence.transport.credentials import Credentials

QUORUM = (Address("127.0.0.1", 1), Address("127.0.0.1", 2))
"""No test connects to them."""
TOKEN = "the-token-of-this-test"


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    clock.sleep = lambda seconds: setattr(clock, "now", clock.now + seconds)
    monkeypatch.setattr(dialer, "time", clock)
    return clock


def refuse_handshakes(monkeypatch, policy, address, error):
    async def raise_error(*_):
        raise error

    monkeypatch.setattr(dialer, "connect_async", raise_error)
    client = dialer.Dialer(Credentials(TOKEN), policy)
    for _ in range(dialer.MAX_HANDSHAKE_REFUSALS):
        asyncio.run(client.connect_service(address))


def test_stored_job_waits_for_its_service_without_a_timeout():
    assert load_settings(quorum="127.0.0.1:1", group=0).connect_timeout == math.inf


def test_added_group_exits_only_after_the_refusing_service_has_saved_a_step(clock):
    errors = []
    policy = dialer.RefusalPolicy(errors.append)
    # A recovery that finds step 9, a stall there, and another service that stalls at step 20.
    for counter, step, is_retryable in [(1, 0, True), (1, 9, False), (2, 20, False)]:
        for _ in range(100):
            clock.sleep(1)
            progress = (Term(counter), step)
            policy.handle_refusal(Refusal("outside", is_retryable, saved_progress=progress))
    assert not errors
    policy.handle_refusal(Refusal("outside", saved_progress=(Term(2), 21)))
    assert list(map(str, errors)) == ["outside"]


@pytest.mark.parametrize("has_service", [False, True])
def test_refusal_at_one_address_is_fatal_only_without_a_service(monkeypatch, clock, has_service):
    errors = []
    policy = dialer.RefusalPolicy(errors.append, quorum=QUORUM)
    refuse_handshakes(monkeypatch, policy, QUORUM[0], RefusedError("rejected the token"))
    assert not errors
    if has_service:
        policy.record_connection()
    clock.sleep(60)
    refuse_handshakes(monkeypatch, policy, QUORUM[0], RefusedError("rejected the token"))
    assert bool(errors) != has_service


@pytest.mark.parametrize(
    ("error_type", "has_job"), [(RefusedError, True), (ForeignJobError, False)]
)
def test_another_job_at_one_address_does_not_end_the_wait(monkeypatch, clock, error_type, has_job):
    errors = []
    policy = dialer.RefusalPolicy(errors.append, quorum=QUORUM, has_stored_job=has_job)
    for address in (QUORUM[0], *QUORUM):
        assert not errors
        clock.sleep(60)
        refuse_handshakes(monkeypatch, policy, address, error_type("refused"))
    assert errors


@pytest.mark.parametrize("error_type", [RefusedError, ForeignJobError])
def test_only_an_authenticated_refusal_ends_a_restarted_member(monkeypatch, error_type):
    errors = []
    policy = dialer.RefusalPolicy(errors.append, quorum=QUORUM[:1], has_verified_settings=True)
    refuse_handshakes(monkeypatch, policy, QUORUM[0], error_type("refused"))
    assert bool(errors) == (error_type is ForeignJobError)


@pytest.mark.xfail(strict=True, reason="a new process cannot tell it from a wrong token")
def test_unauthenticated_refusal_does_not_end_a_new_member(monkeypatch):
    errors = []
    policy = dialer.RefusalPolicy(errors.append, quorum=QUORUM[:1])
    refuse_handshakes(monkeypatch, policy, QUORUM[0], RefusedError("rejected the token"))
    assert not errors


def fail_route_lookups(monkeypatch, error, failure_count):
    counter = itertools.count()

    def find_source_host(_):
        if next(counter) < failure_count:
            raise error
        return "192.0.2.7"

    monkeypatch.setattr(dialer, "_find_source_host", find_source_host)
    return dialer.LocalHostFinder(QUORUM, TOKEN, None)


def test_link_outage_delays_the_start(monkeypatch, clock):
    finder = fail_route_lookups(monkeypatch, OSError(errno.ENETUNREACH, "unreachable"), 1000)
    assert finder.wait_for_host() == "192.0.2.7" and clock.now > 60


def test_unknown_name_is_fatal_only_with_a_resolve_timeout(monkeypatch, clock):
    finder = fail_route_lookups(monkeypatch, socket.gaierror(socket.EAI_NONAME, "unknown"), 1000)
    with pytest.raises(ConfigurationError, match="no route to the quorum service"):
        finder.wait_for_host()
    assert finder.wait_for_host(math.inf) == "192.0.2.7"
