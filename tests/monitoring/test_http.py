import asyncio
import base64
import gzip
import json
import socket

import pytest
from monitoring.monitored_job import send_request, wait_until

from epochfence.errors import ConfigurationError
from epochfence.monitoring import sampler
from epochfence.monitoring.access import derive_read_only_credential
from epochfence.monitoring.http import serve_http
from epochfence.protocol.records import Address

TOKEN = "secret:token"
CREDENTIAL = derive_read_only_credential(TOKEN)
PROTECTED_PATHS = ("/", "/dashboard.js", "/api/status", "/api/dashboard", "/metrics")


def run_client(get_status, use_server, host="127.0.0.1", token=""):
    async def serve_client():
        async with serve_http(get_status, Address(host, 0), token) as address:
            return await asyncio.to_thread(use_server, f"http://127.0.0.1:{address.port}")

    return asyncio.run(serve_client())


def encode_basic(credentials):
    return "Basic " + base64.b64encode(credentials.encode()).decode()


@pytest.mark.parametrize(
    ("authorization", "expected_code"),
    [
        (f"Bearer {CREDENTIAL}", 200),
        (encode_basic(f"anyone:{CREDENTIAL}"), 200),
        (f"Bearer {TOKEN}", 401),
        (encode_basic(f"anyone:{TOKEN}"), 401),
        ("", 401),
        (f"Bearer {CREDENTIAL[:-1]}", 401),
        ("Bearer \xff", 401),
        ("Basic a", 401),
        (encode_basic(CREDENTIAL), 401),
        (f"Digest {CREDENTIAL}", 401),
    ],
)
def test_non_loopback_address_checks_the_credential(
    create_initial_status, authorization, expected_code
):
    def fetch_codes(url):
        headers = {"Authorization": authorization}
        return [send_request(url + path, headers)[0] for path in (*PROTECTED_PATHS, "/healthz")]

    codes = run_client(lambda: create_initial_status(4), fetch_codes, "0.0.0.0", TOKEN)
    assert codes == [expected_code] * len(PROTECTED_PATHS) + [200]


def test_non_loopback_address_requires_a_token(create_initial_status):
    with pytest.raises(ConfigurationError, match="requires a token"):
        run_client(lambda: create_initial_status(4), send_request, "0.0.0.0")


def test_loopback_address_is_open_and_read_only(create_initial_status):
    def fetch_codes(url):
        requests = [
            ("/", "GET"),
            ("/metrics", "HEAD"),
            ("/api/status", "POST"),
            ("/http.py", "GET"),
        ]
        return [send_request(url + path, method=method)[0] for path, method in requests]

    codes = run_client(lambda: create_initial_status(4), fetch_codes, token=TOKEN)
    assert codes == [200, 200, 405, 404]


def test_requests_share_one_sample(create_initial_status, monkeypatch):
    monkeypatch.setattr(sampler, "SAMPLE_INTERVAL_SECONDS", 3600)
    statuses = [create_initial_status(5), create_initial_status(4)]

    def fetch_bodies(url):
        compressed = send_request(f"{url}/api/dashboard", {"Accept-Encoding": "gzip"})[2]
        plain = {send_request(f"{url}/api/dashboard")[2] for _ in range(20)}
        assert len(statuses) == 1
        return plain | {gzip.decompress(compressed)}

    (body,) = run_client(statuses.pop, fetch_bodies)
    assert json.loads(body)["status"]["group_count"] == 4


def test_failed_sample_is_not_served_and_sampling_continues(create_initial_status, monkeypatch):
    monkeypatch.setattr(sampler, "SAMPLE_INTERVAL_SECONDS", 0.01)
    statuses = []

    def fetch_codes(url):
        codes = [send_request(url + path)[0] for path in ("/metrics", "/healthz")]
        statuses.append(create_initial_status(4))
        wait_until(lambda: send_request(f"{url}/metrics")[0] == 200)
        return codes

    assert run_client(lambda: statuses[0], fetch_codes) == [503, 200]


def test_malformed_request_neither_stops_the_service_nor_logs_an_error(job):
    service = job.start_service(2)
    with socket.create_connection(("127.0.0.1", job.http_port)) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\n\x00\xff\r\n\r\n")
        assert b" 400 " in connection.recv(4096)
    assert job.fetch_json("/api/status")["stall_kind"] == "recovering"
    service.terminate()
    assert service.wait() == 0
    assert not any("Traceback" in line for line in job.read_lines("service.log"))


@pytest.mark.parametrize(
    ("host_header", "expected_code"),
    [
        ("LOCALHOST:8080", 200),
        ("127.0.0.1", 200),
        ("[::1]:80", 200),
        ("rebound.test:8080", 403),
        ("localhost.rebound.test", 403),
        ("127.0.0.1.rebound.test", 403),
    ],
)
def test_loopback_address_checks_the_host_header(create_initial_status, host_header, expected_code):
    def fetch_codes(url):
        return {send_request(url + path, {"Host": host_header})[0] for path in PROTECTED_PATHS}

    assert run_client(lambda: create_initial_status(2), fetch_codes) == {expected_code}
