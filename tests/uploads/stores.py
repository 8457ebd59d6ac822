"""Stores on loopback. Every client gets an explicit endpoint and explicit credentials."""

import io
import logging
import os
import threading
import urllib.request
import uuid
from collections.abc import Iterator

import pytest

ACCESS_KEY_ID, SECRET_KEY, SESSION_TOKEN = "test-key-id-7391", "test-secret-4820", "test-token-5512"


class S3Server:
    """Moto, behind faults that a test switches on."""

    def __init__(self) -> None:
        from moto.server import create_backend_app
        from werkzeug.serving import make_server

        logging.getLogger("werkzeug").setLevel(logging.ERROR)
        self.refused_text: str | None = None
        """Requests whose path contains it get the answer of S3 to wrong credentials."""
        self.held_text: str | None = None
        """Requests whose path contains it wait until `release_requests`."""
        self.held_count = 0
        self.ignores_conditions = False
        self._released, self._lock = threading.Event(), threading.Lock()
        self._application = create_backend_app("s3")
        self._server = make_server("127.0.0.1", 0, self._handle_request, threaded=True)
        self.endpoint = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def _handle_request(self, environ, start_response):
        body = environ["wsgi.input"].read(int(environ.get("CONTENT_LENGTH") or 0))
        environ["wsgi.input"] = io.BytesIO(body)
        path = environ["PATH_INFO"]
        if self.refused_text is not None and self.refused_text in path:
            start_response("403 Forbidden", [("Content-Type", "application/xml")])
            details = f"<AWSAccessKeyId>{ACCESS_KEY_ID}</AWSAccessKeyId><A>{SESSION_TOKEN}</A>"
            return [f"<Error><Code>SignatureDoesNotMatch</Code>{details}</Error>".encode()]
        if self.held_text is not None and self.held_text in path:
            self.held_count += 1
            self._released.wait(120)
        if self.ignores_conditions:
            environ.pop("HTTP_IF_NONE_MATCH", None)
        with self._lock:  # Moto's conditional writes are not atomic.
            return list(self._application(environ, start_response))

    def create_bucket(self) -> str:
        name = f"bucket-{uuid.uuid4().hex[:12]}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(urllib.request.Request(f"{self.endpoint}/{name}", method="PUT")).close()
        return f"s3://{name}/job"

    def release_requests(self) -> None:
        self.held_text = None
        self._released.set()

    def close(self) -> None:
        self.release_requests()
        self._server.shutdown()
        self._server.server_close()


@pytest.fixture
def s3_server(monkeypatch: pytest.MonkeyPatch) -> Iterator[S3Server]:
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
    monkeypatch.setenv("AWS_SESSION_TOKEN", SESSION_TOKEN)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_REGION", "us-east-1")
    monkeypatch.setenv("AWS_ALLOW_HTTP", "true")
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    server = S3Server()
    monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
    yield server
    server.close()


@pytest.fixture(params=["file", "s3"])
def checkpoint_url(request: pytest.FixtureRequest, tmp_path) -> str:
    if request.param == "file":
        return f"file://{tmp_path}/store"
    return request.getfixturevalue("s3_server").create_bucket()
