"""Stores on loopback. Every client gets an explicit endpoint and explicit credentials."""

import os
import shutil
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import closing, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Literal, NamedTuple

import pytest
from jobs.support import iter_free_ports
from obstore.store import S3Store
from uploads.minio_server import (
    ACCESS_KEY_ID,
    INSTALL_INSTRUCTION,
    REGION,
    SECRET_KEY,
    MinioServer,
    find_minio,
    get_client_environment,
)

HOST = "127.0.0.1"
SESSION_TOKEN = "test-token-5512"
TIMEOUT_SECONDS = 120


class Response(NamedTuple):
    status: int
    headers: list[tuple[str, str]]
    body: bytes


def create_error_response(status: int, code: str, details: str = "") -> Response:
    return Response(status, [], f"<Error><Code>{code}</Code>{details}</Error>".encode())


class ProxyHandler(BaseHTTPRequestHandler):
    def relay_request(self) -> None:
        with suppress(OSError):  # A test may have killed the client.
            byte_count = int(self.headers.get("Content-Length", 0))
            if len(body := self.rfile.read(byte_count)) < byte_count:
                return
            response = self.server.handle_s3_request(self, body)
            self.send_response_only(response.status)
            for name, value in response.headers:
                if name.lower() not in ("connection", "content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(response.body)))
            self.end_headers()
            self.wfile.write(response.body)

    do_GET = do_PUT = do_POST = do_DELETE = relay_request  # noqa: N815


class S3Proxy(ThreadingHTTPServer):
    """Relays requests to MinIO, except for the faults that a test switches on."""

    request_queue_size = 128

    def __init__(self, minio: MinioServer) -> None:
        super().__init__((HOST, 0), ProxyHandler)
        self.minio = minio
        self.refused_text: str | None = None
        """Requests whose path contains it get the answer of Amazon S3 to wrong credentials."""
        self.held_text: str | None = None
        """Requests whose path contains it wait until `release_requests`."""
        self.held_count = 0
        self.condition_fault: Literal["ignored", "not atomic"] | None = None
        self.index_faults: list[Literal["conflict", "lost response"] | None] = []
        """Each write of an index version removes the first one."""
        self._released = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def handle_s3_request(self, request: ProxyHandler, body: bytes) -> Response:
        if self.refused_text is not None and self.refused_text in request.path:
            details = f"<AWSAccessKeyId>{ACCESS_KEY_ID}</AWSAccessKeyId><A>{SESSION_TOKEN}</A>"
            return create_error_response(403, "SignatureDoesNotMatch", details)
        if self.held_text is not None and self.held_text in request.path:
            self.held_count += 1
            self._released.wait(TIMEOUT_SECONDS)
        is_conditional = "If-None-Match" in request.headers
        if is_conditional and self.condition_fault:
            return self._write_without_condition(request.path, body)
        has_fault = is_conditional and "/index/" in request.path and self.index_faults
        fault = self.index_faults.pop(0) if has_fault else None
        if fault == "conflict":
            return create_error_response(409, "ConditionalRequestConflict")
        with closing(HTTPConnection(HOST, self.minio.port, timeout=TIMEOUT_SECONDS)) as connection:
            connection.request(request.command, request.path, body, dict(request.headers))
            response = connection.getresponse()
            result = Response(response.status, response.getheaders(), response.read())
        return create_error_response(500, "InternalError") if fault == "lost response" else result

    def _write_without_condition(self, path: str, body: bytes) -> Response:
        """The client's signature covers If-None-Match, so this sends a request of its own."""
        _, bucket, key = path.split("/", 2)
        store = S3Store(
            bucket,
            endpoint=f"http://{HOST}:{self.minio.port}",
            access_key_id=ACCESS_KEY_ID,
            secret_access_key=SECRET_KEY,
            region=REGION,
            client_options={"allow_http": True},
        )
        if self.condition_fault == "not atomic":
            with suppress(FileNotFoundError):
                store.head(key)
                return create_error_response(412, "PreconditionFailed")
            time.sleep(1)
        return Response(200, [("ETag", store.put(key, body)["e_tag"])], b"")

    def create_bucket(self) -> str:
        self.minio.create_bucket(name := f"bucket-{uuid.uuid4().hex[:12]}")
        return f"s3://{name}/job"

    def release_requests(self) -> None:
        self.held_text = None
        self._released.set()

    def close(self) -> None:
        self.release_requests()
        self.shutdown()
        self.server_close()


@pytest.fixture
def s3_server(
    monkeypatch: pytest.MonkeyPatch, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[S3Proxy]:
    if find_minio() is None:
        pytest.skip(INSTALL_INSTRUCTION)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    directory = tmp_path_factory.mktemp("minio")
    with (
        closing(MinioServer(directory, HOST, next(iter_free_ports()))) as minio,
        closing(S3Proxy(minio)) as proxy,
    ):
        for name, value in get_client_environment(HOST, proxy.server_port).items():
            monkeypatch.setenv(name, value)
        yield proxy
    shutil.rmtree(directory)


@pytest.fixture(params=["file", "s3"])
def checkpoint_url(request: pytest.FixtureRequest, tmp_path) -> str:
    if request.param == "file":
        return f"file://{tmp_path}/store"
    return request.getfixturevalue("s3_server").create_bucket()
