"""The read-only HTTP endpoints: dashboard, status, metrics and health."""

import asyncio
import base64
import hmac
import ipaddress
import re
import ssl
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from importlib.resources import files
from pathlib import PurePath

from aiohttp import web

from epochfence.monitoring.access import derive_read_only_credential
from epochfence.monitoring.http_server import HttpServer
from epochfence.monitoring.sampler import Document, Sample, StatusSampler
from epochfence.protocol.records import Address
from epochfence.protocol.status import FINAL_STATUS_SECONDS, Status
from epochfence.transport.local_user import is_trusted_peer
from epochfence.transport.sockets import create_listener

ASSET_CONTENT_TYPES = {
    ".html": "text/html; charset=utf-8",
    ".css": "text/css; charset=utf-8",
    ".js": "text/javascript; charset=utf-8",
    ".svg": "image/svg+xml",
}
COMMON_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; form-action 'none'",
    "X-Content-Type-Options": "nosniff",
}
_HOST_HEADER = re.compile(r"(?:\[([0-9a-f:.]+)\]|([\w.-]+?)\.?)(?::\d+)?")
SAMPLE_ROUTES: dict[str, Callable[[Sample], Document]] = {
    "/api/dashboard": lambda sample: sample.dashboard_document,
    "/api/status": lambda sample: sample.status_document,
    "/metrics": lambda sample: sample.metrics_document,
}


def _load_assets() -> dict[str, Document]:
    assets = {
        f"/{path.name}": Document(path.read_bytes(), content_type)
        for path in (files("epochfence.monitoring") / "assets").iterdir()
        if (content_type := ASSET_CONTENT_TYPES.get(PurePath(path.name).suffix))
    }
    assets["/"] = assets.pop("/index.html")
    return assets


def _parse_credential(authorization: str) -> bytes:
    """Return the Bearer token or the Basic password, or no bytes if the header is malformed."""
    scheme, _, value = authorization.partition(" ")
    credential = value.strip().encode(errors="surrogateescape")
    if scheme.lower() == "bearer":
        return credential
    try:
        return base64.b64decode(credential).partition(b":")[2] if scheme.lower() == "basic" else b""
    except ValueError:
        return b""


def _is_trusted_host(host_header: str, configured_host: str) -> bool:
    """Return False for a name that a web page's DNS server could rebind to loopback."""
    if not (match := _HOST_HEADER.fullmatch(host_header.lower())):
        return False
    host = match[1] or match[2]
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return host in ("localhost", configured_host.lower())
    return True


def _is_from_own_user(request: web.BaseRequest) -> bool:
    with suppress(OSError):
        if (connection := request.get_extra_info("socket")) is not None:
            return is_trusted_peer(connection)
    return False


def _create_text_response(status_code: int, text: str, **headers: str) -> web.Response:
    return web.Response(status=status_code, text=text + "\n", headers=COMMON_HEADERS | headers)


class _RequestHandler:
    def __init__(
        self,
        sampler: StatusSampler,
        credential: str,
        host: str,
        on_refusal: Callable[[str, str], None],
        *,
        is_loopback: bool,
    ) -> None:
        self._host, self._on_refusal, self._is_loopback = host, on_refusal, is_loopback
        self._sampler = sampler
        self._credential = credential.encode()
        self._assets = _load_assets()
        self._viewed_at = 0.0
        """When a dashboard last got the status of an unfinished job."""

    async def publish_final_status(self) -> None:
        """Let open dashboards poll once more, or a finished job would look like an outage."""
        if (seconds := self._viewed_at + FINAL_STATUS_SECONDS - time.monotonic()) <= 0:
            return
        self._sampler.take_sample()
        if self._sampler.sample and self._sampler.sample.is_final:
            await asyncio.sleep(seconds)

    async def handle_request(self, request: web.BaseRequest) -> web.Response:
        if request.method not in ("GET", "HEAD"):
            return _create_text_response(405, "only GET and HEAD are allowed", Allow="GET, HEAD")
        if request.path == "/healthz":
            # A restart ends no stall, so this reports only that the event loop runs.
            return _create_text_response(200, "ok")
        host_header = request.headers.get("Host", "localhost")
        is_own_user = self._is_loopback and _is_from_own_user(request)
        if is_own_user and not _is_trusted_host(host_header, self._host):
            return _create_text_response(
                403, "the Host header must be localhost, an IP address or the host of --http"
            )
        if not (is_own_user or self._credential):
            return _create_text_response(403, "a job without a token answers only its own user")
        if not is_own_user and not hmac.compare_digest(
            _parse_credential(request.headers.get("Authorization", "")), self._credential
        ):
            if "Authorization" in request.headers:  # A browser's first request has none.
                reason = "the HTTP client did not send the output of `epochfence credential`"
                self._on_refusal(str(request.remote), reason)
            response = _create_text_response(
                401,
                "send the output of `epochfence credential`, not the job's token, as a Bearer "
                "token or as the password of any user name",
            )
            # A browser holds a poll with a Basic challenge for its prompt, until it times out.
            scheme = "Bearer" if request.path == "/api/dashboard" else "Basic"
            response.headers["WWW-Authenticate"] = f'{scheme} realm="epochfence", charset="UTF-8"'
            return response
        if get_document := SAMPLE_ROUTES.get(request.path):
            if self._sampler.sample is None:
                return _create_text_response(503, "the status is unavailable; see the service log")
            if request.path == "/api/dashboard" and not self._sampler.sample.is_final:
                self._viewed_at = time.monotonic()
            return self._create_response(request, get_document(self._sampler.sample))
        if asset := self._assets.get(request.path):
            return self._create_response(request, asset)
        return _create_text_response(404, f"the paths are /, {', '.join(SAMPLE_ROUTES)}, /healthz")

    @staticmethod
    def _create_response(request: web.BaseRequest, document: Document) -> web.Response:
        headers = COMMON_HEADERS | {"Content-Type": document.content_type}
        if "gzip" not in request.headers.get("Accept-Encoding", ""):
            return web.Response(body=document.body, headers=headers)
        headers["Content-Encoding"] = "gzip"
        return web.Response(body=document.compressed_body, headers=headers)


@asynccontextmanager
async def serve_http(
    get_status: Callable[[], Status],
    address: Address,
    token: str,
    tls_context: ssl.SSLContext | None = None,
    on_refusal: Callable[[str, str], None] = lambda host, reason: None,
) -> AsyncIterator[Address]:
    """Serve on the running event loop, and yield the bound address.

    Every path but /healthz requires the read-only credential of `token`, or on a loopback
    `address`, this process's user. Raises ConfigurationError if `address` cannot be bound, or is
    not loopback while `token` is empty.
    """
    with closing(create_listener(address.host, [address.port], token)) as listener:
        bound_address = Address(*listener.getsockname()[:2])
        is_loopback = ipaddress.ip_address(bound_address.host).is_loopback
        sampler = StatusSampler(get_status)
        sampler.take_sample()
        credential = derive_read_only_credential(token) if token else ""
        handler = _RequestHandler(
            sampler, credential, address.host, on_refusal, is_loopback=is_loopback
        )
        server = HttpServer(handler.handle_request, tls_context)
        sampling = asyncio.create_task(sampler.sample_forever())
        serving = asyncio.create_task(server.serve_forever(listener))
        try:
            yield bound_address
            await handler.publish_final_status()
        finally:
            sampling.cancel()
            serving.cancel()
            await asyncio.wait([serving])
