"""Host names and file systems that behave as they do on clusters."""

import socket
import sys
from ipaddress import ip_address
from pathlib import Path

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.group import dialer
from epochfence.group.dialer import LocalHostFinder
from epochfence.launcher.environment import reserve_port
from epochfence.protocol.records import Address

MEMBER = """
import time, numpy, epochfence
with epochfence.Replica({"weights": numpy.zeros(1)}, print, group=0, data_dir="data") as replica:
    print("listening on", replica._runtime.client.address, flush=True)
    time.sleep(300)
"""
SERVICE = """
import runpy, sys
sys.argv[1:] = "serve --groups=1 --run-id=test --listen=127.0.0.1:0 --data-dir=data".split()
runpy.run_module("epochfence", run_name="__main__")
"""
NFS_CLIENT = """
import fcntl, os, stat
def lock_on_server(descriptor, operation, flock=fcntl.flock):
    if stat.S_ISREG(os.fstat(descriptor).st_mode):  # A directory's lock stays on its client.
        is_writable = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
        assert is_writable or not operation & fcntl.LOCK_EX
        flock(descriptor, operation)
fcntl.flock = lock_on_server
"""
UNSUPPORTED_OPERATION = """
import errno, fcntl, os
def raise_error(*arguments):
    raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))
{} = raise_error
"""
DEBIAN_HOSTS = """
import socket
def resolve_host(host, *arguments, getaddrinfo=socket.getaddrinfo, **keywords):
    return getaddrinfo("127.0.1.1" if host == "node1" else host, *arguments, **keywords)
socket.getaddrinfo = resolve_host
"""


@pytest.fixture
def start_script(workspace):
    with reserve_port(None) as reservation:

        def start_process(script, host="127.0.0.1", token=""):
            quorum = f"{host}:{reservation.getsockname()[1]}"
            environment = {"EPOCHFENCE_QUORUM": quorum, "EPOCHFENCE_TOKEN": token}
            return workspace.start_program(sys.executable, "-c", script, environment=environment)

        yield start_process


@pytest.mark.parametrize(
    ("script", "error"),
    [(MEMBER, "locked by another process"), (SERVICE, "another service uses")],
    ids=["member", "service"],
)
def test_lock_excludes_another_nfs_client(start_script, script, error):
    start_script(NFS_CLIENT + script).wait_for_address()
    assert start_script(NFS_CLIENT + script).wait_for_matches(f"listening on|{error}")[0] == error


@pytest.mark.parametrize("operation", ["fcntl.flock", "os.fsync"])
def test_unsupported_operation_is_named_with_its_path(workspace, start_script, operation):
    member = start_script(UNSUPPORTED_OPERATION.format(operation) + MEMBER)
    assert member.wait_for_exit() == 1
    name = operation.partition(".")[2]
    assert f"{name}: Function not implemented: '{workspace.directory.parent}" in member.stderr


@pytest.mark.parametrize(
    ("host", "token", "is_loopback"),
    [
        ("node1", "the-token-of-this-test", False),
        ("node1", "", True),
        ("localhost", "the-token-of-this-test", True),
    ],
)
def test_advertised_address_if_the_host_name_resolves_to_loopback(
    start_script, host, token, is_loopback
):
    if len(Path("/proc/net/route").read_text().splitlines()) < 2:
        pytest.skip("this machine has no IPv4 route")
    address = start_script(DEBIAN_HOSTS + MEMBER, host, token).wait_for_address()
    assert ip_address(address.partition(":")[0]).is_loopback == is_loopback


@pytest.mark.parametrize(
    "script",
    [
        MEMBER.replace("group=0", "group=0, advertise_host='node1'"),
        SERVICE.replace("127.0.0.1", "node1"),
    ],
    ids=["advertise_host", "listen"],
)
def test_own_host_name_is_reachable_by_peers_if_it_resolves_to_loopback(start_script, script):
    if len(Path("/proc/net/route").read_text().splitlines()) < 2:
        pytest.skip("this machine has no IPv4 route")
    process = start_script(DEBIAN_HOSTS + script, token="the-token-of-this-test")
    assert not ip_address(process.wait_for_address().partition(":")[0]).is_loopback


def test_member_beside_a_public_service_advertises_its_interface():
    if len(Path("/proc/net/route").read_text().splitlines()) < 2:
        pytest.skip("this machine has no IPv4 route")
    for listen_host, is_loopback in ("127.0.0.1", True), ("0.0.0.0", False):
        with socket.create_server((listen_host, 0)) as listener:
            quorum = [Address("localhost", listener.getsockname()[1])]
            host = LocalHostFinder(quorum, "the-token-of-this-test", None).wait_for_host()
        assert ip_address(host).is_loopback == is_loopback


@parametrize_trigger("is_service_running", True, False, "the job may have only this machine")
def test_member_advertises_its_interface_to_a_public_service(monkeypatch, is_service_running):
    monkeypatch.setattr(dialer, "_find_interface_host", lambda: "192.0.2.1")
    monkeypatch.setattr(dialer, "_is_listening_on_interface", lambda _: is_service_running)
    quorum, token = [Address("127.0.0.1", 1)], "the-token-of-this-test"
    assert LocalHostFinder(quorum, token, "192.0.2.1").wait_for_host() == "192.0.2.1"
    check_promise(LocalHostFinder(quorum, token, None).wait_for_host() == "192.0.2.1")
