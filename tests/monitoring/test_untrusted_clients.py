"""Other users of the machine, and malformed requests, on a real service."""

import os
import signal
import socket
from contextlib import contextmanager

import pytest
from jobs.support import TIMEOUT_SECONDS
from monitoring import monitored_job
from monitoring.monitored_job import send_request

from epochfence.errors import RefusedError
from epochfence.monitoring.access import derive_read_only_credential
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status
from epochfence.transport.credentials import Credentials

TOKEN = "the-token-of-this-test"
OTHER_USER_ID = 65534
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")


@contextmanager
def switch_user(user_id=OTHER_USER_ID):
    "".encode("idna")  # A connection imports this codec, which that user may be unable to read.
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)


@requires_root
def test_job_without_a_token_refuses_other_users(job):
    job.start_service(2)
    addresses = parse_addresses(job.quorum)
    assert fetch_status(addresses).group_count == 2
    assert send_request(f"{job.url}/api/status")[0] == 200
    with pytest.raises(RefusedError, match="only its own user"), switch_user():
        fetch_status(addresses)
    with switch_user():
        codes = [send_request(job.url + path)[0] for path in ("/api/status", "/", "/healthz")]
    assert codes == [403, 403, 200]


@requires_root
def test_other_users_need_the_token_or_the_credential(job):
    job.environment["EPOCHFENCE_TOKEN"] = TOKEN
    job.start_service(2)
    addresses, url = parse_addresses(job.quorum), f"{job.url}/metrics"
    authorization = {"Authorization": f"Bearer {derive_read_only_credential(TOKEN)}"}
    assert fetch_status(addresses, TOKEN).group_count == 2
    assert send_request(url)[0] == 200
    with switch_user():
        group_count = fetch_status(addresses, TOKEN).group_count
        codes = [send_request(url, headers)[0] for headers in (None, authorization)]
    assert (group_count, codes) == (2, [401, 200])


@requires_root
def test_both_ends_identify_the_user_and_a_closed_socket_is_not_roots():
    from epochfence.transport.local_user import check_server_user, is_trusted_peer

    with switch_user(), socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        accepted, _ = listener.accept()
        check_server_user(client)
        is_trusted = is_trusted_peer(accepted)
    with client, accepted:
        assert is_trusted and not is_trusted_peer(accepted)
        for user_id in (0, OTHER_USER_ID - 1):
            with pytest.raises(RefusedError, match="another user"), switch_user(user_id):
                check_server_user(client)
        client.close()
        with pytest.raises(ConnectionResetError):
            is_trusted_peer(accepted)


@pytest.mark.parametrize("target", ["http://xn--a/", "http://[/", "http://host:port/"])
def test_malformed_request_target_does_not_end_the_service(job, monkeypatch, target):
    # The event loop learns of a task's exception when the task is collected.
    *command, code = monitored_job.EPOCHFENCE
    handler = "import gc, signal; signal.signal(signal.SIGUSR2, lambda *_: gc.collect())"
    monkeypatch.setattr(monitored_job, "EPOCHFENCE", [*command, f"{handler}; {code}"])
    service = job.start_service(2)
    for _ in range(10):
        with socket.create_connection(("127.0.0.1", job.http_port), TIMEOUT_SECONDS) as client:
            client.sendall(f"GET {target} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            assert send_request(f"{job.url}/healthz")[0] == 200
        service.send_signal(signal.SIGUSR2)
    assert job.run_status().returncode == 0


def test_job_id_that_is_cut_inside_a_character_does_not_end_the_acceptor(job):
    job.start_service(1)
    job.start_member(0)
    job.wait_for_training(1)
    addresses = parse_addresses(job.quorum)
    with pytest.raises(RefusedError, match="belongs to job"):
        fetch_status(addresses, Credentials(job_id="a" + "é" * 20))
    assert fetch_status(addresses).saved_step
