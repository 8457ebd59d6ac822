"""The datagrams that lead a machine without a live service to the active service."""

import asyncio
import socket
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.errors import RefusedError
from epochfence.launcher.pool import invitations as invitations_module
from epochfence.launcher.pool.invitations import MIN_HOST_LIMIT, Invitations, merge_hosts
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.records import Address
from epochfence.transport.credentials import Credentials
from epochfence.transport.datagrams import decode_datagram, encode_datagram

FOREIGN_ADDRESS = Address("foreign", 4000)


def test_only_an_intact_datagram_with_the_same_key_is_accepted():
    datagram = encode_datagram(b"key", b"host:4000")
    assert decode_datagram(b"key", datagram) == b"host:4000"
    assert decode_datagram(b"other", datagram) is None
    for changed in (b"", datagram[:-1], datagram + b"1"):
        assert decode_datagram(b"key", changed) is None


def test_absent_hosts_are_kept_up_to_a_limit():
    hosts = merge_hosts(("absent", "present"), ["present", "new"])
    assert hosts == ("present", "new", "absent") == merge_hosts(hosts, ())
    for index in range(2 * MIN_HOST_LIMIT):
        hosts = merge_hosts(hosts, ["present", f"host-{index}"])
    assert len(hosts) == MIN_HOST_LIMIT and "present" in hosts


@pytest.mark.parametrize("token", ["token", ""])
def test_launcher_with_an_outdated_status_learns_only_its_own_service(monkeypatch, token):
    async def connect_async(address, *_):
        sender.locator.address = Address("standby", 4000)
        if address == FOREIGN_ADDRESS:
            raise RefusedError("the client is another user")
        return nullcontext(address)

    monkeypatch.setattr(invitations_module, "connect_async", connect_async)
    with socket.socket(type=socket.SOCK_DGRAM) as reservation:
        reservation.bind(("127.0.0.1", 0))
        quorum = (Address(*reservation.getsockname()),)
    invitations = Invitations(SimpleNamespace(quorum=quorum, token=token, run_id="run"))
    sender, receiver = (StatusWatcher(quorum, Credentials(token, "run")) for _ in range(2))
    invitations.host, sender.locator.address = "127.0.0.1", FOREIGN_ADDRESS
    receiver.status = SimpleNamespace(group_count=1, launcher_count=0, stall_kind=None)

    async def wait_for_address():
        tasks = [
            asyncio.create_task(invitations.receive_invitations(receiver)),
            asyncio.create_task(invitations.send_invitations(sender, lambda: ["127.0.0.1"])),
        ]
        while len(receiver.quorum) == 1 and not any(task.done() for task in tasks):
            await asyncio.sleep(0.05)

    asyncio.run(asyncio.wait_for(wait_for_address(), 60))
    assert receiver.quorum == (*quorum, Address("standby", 4000))


@parametrize_trigger("host", "10.0.0.2", "10.0.0.3", "only former hosts of the pool are invited")
def test_host_learns_of_a_standby_that_has_taken_over(monkeypatch, host):
    recipients = []
    monkeypatch.setattr(invitations_module, "INTERVAL_SECONDS", 0.0)
    monkeypatch.setattr(
        invitations_module, "send_datagrams", lambda _key, _data, hosts, _: recipients.extend(hosts)
    )
    settings = SimpleNamespace(quorum=(Address("10.0.0.1", 4000),), token="token", run_id="run")
    watcher = SimpleNamespace(locator=SimpleNamespace(address=Address("standby", 4000)))

    async def wait_for_datagrams():
        task = asyncio.create_task(
            Invitations(settings).send_invitations(watcher, lambda: ["10.0.0.2"])
        )
        while not (recipients or task.done()):
            await asyncio.sleep(0.01)

    asyncio.run(wait_for_datagrams())
    assert recipients
    check_promise(host in recipients, recipients)
