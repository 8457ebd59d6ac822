"""What a process presents in every handshake: the token, and the job that it belongs to."""

import hashlib
import hmac
import os
import struct
import threading
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from epochfence.errors import ConfigurationError

MAX_RUN_ID_BYTES = 127
RUN_ID_VARIABLES = ("EPOCHFENCE_RUN_ID", "SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID")
DERIVED_RUN_ID_PREFIX = "service-directory-"
LABEL = struct.Struct(f"<33p?{MAX_RUN_ID_BYTES + 1}pq?{MAX_RUN_ID_BYTES + 1}p")
ENCRYPTION_VARIABLE = "EPOCHFENCE_ENCRYPTION"


def read_encryption_setting() -> bool:
    if (text := os.environ.get(ENCRYPTION_VARIABLE, "").strip() or "on") not in ("on", "off"):
        raise ConfigurationError(f"{ENCRYPTION_VARIABLE}={text!r} is neither on nor off")
    return text == "on"


@dataclass
class Credentials:
    token: str = field(default="", repr=False)
    run_id: str | None = None
    """None for an operator's command or service, which may address any run."""
    find_job_id: Callable[[], str | None] = lambda: None
    job_id: str | None = None
    """The first job id that this process has learned. It never changes."""
    group: int = -1
    """A member's group, by which the service reports a refused handshake."""
    is_encrypted: bool = field(default_factory=read_encryption_setting)
    """Both sides must agree. It has no effect without a token."""
    is_member_port: bool = False
    """The listener tells clients of the quorum service that they have a wrong address."""
    find_recorded_run_id: Callable[[], str | None] = lambda: None
    """Returns the run id in a leader's newest epoch record, which is that of the job's service."""

    def learn_job_id(self, job_id: str | None) -> None:
        self.job_id = self.job_id or job_id

    def create_label(self) -> bytes:
        self.job_id = self.job_id or self.find_job_id()
        has_run = self.run_id is not None
        job_id, run_id = (self.job_id or "").encode(), (self.run_id or "").encode()
        recorded_run_id = self.find_recorded_run_id()
        record_fields = (recorded_run_id is not None, (recorded_run_id or "").encode())
        return LABEL.pack(job_id, has_run, run_id, self.group, *record_fields)


Token = Credentials | str
"""A plain token belongs to no job or run."""


def get_credentials(token: Token) -> Credentials:
    return Credentials(token) if isinstance(token, str) else token


_stretch_lock = threading.Lock()


@lru_cache(maxsize=16)
def _run_scrypt(secret: bytes) -> bytes:
    return hashlib.scrypt(secret, salt=b"epochfence", n=1 << 14, r=8, p=1, dklen=32)


@lru_cache(maxsize=16)
def stretch_secret(secret: bytes) -> bytes:
    """Return a key of which each guess costs 16 MiB and tens of milliseconds.

    `lru_cache` lets every concurrent caller compute a missing value, so those wait for the first.
    """
    with _stretch_lock:
        return _run_scrypt(secret)


@lru_cache(maxsize=16)
def derive_key(token: str, purpose: bytes) -> bytes:
    """Return a key that reveals neither `token` nor the key of another `purpose`."""
    return hmac.digest(stretch_secret(token.encode()), purpose, "sha256")


def find_run_id(given: str | None, environment: Mapping[str, str]) -> str:
    """Return `given`, or else the scheduler's job id, or else an empty string."""
    text = str(next(filter(None, (given, *map(environment.get, RUN_ID_VARIABLES))), "")).strip()
    if not text.isprintable() or len(text.encode()) > MAX_RUN_ID_BYTES:
        raise ConfigurationError(
            f"run id {text!r} is not printable text of at most {MAX_RUN_ID_BYTES} bytes"
        )
    return text


def derive_run_id(service_directory: Path) -> str:
    """Return the run id of a service that was given none. It survives the loss of the contents."""
    path = os.fsencode(os.path.realpath(service_directory))
    return DERIVED_RUN_ID_PREFIX + hashlib.sha256(path).hexdigest()[:16]


def is_derived_run_id(run_id: str | None) -> bool:
    return (run_id or "").startswith(DERIVED_RUN_ID_PREFIX)


class _Label(NamedTuple):
    job_id: str
    run_id: str | None
    is_member: bool
    recorded_run_id: str | None


def _parse_label(label: bytes) -> _Label:
    job_id, has_run, run_id, group, has_record, recorded_run_id = LABEL.unpack(label)
    return _Label(
        job_id.decode(errors="replace"),
        run_id.decode(errors="replace") if has_run else None,
        group >= 0,
        recorded_run_id.decode(errors="replace") if has_record else None,
    )


def _knows_service_run_id(client: _Label) -> bool:
    """Return whether the label shows which run id the service of the client's run has."""
    if is_derived_run_id(client.run_id) or is_derived_run_id(client.recorded_run_id):
        return True
    return bool(client.run_id) and client.recorded_run_id == client.run_id


def find_label_conflict(client_label: bytes, server_label: bytes) -> str | None:
    """Return why the client does not belong to the server's job, from the client's view."""
    client, server = _parse_label(client_label), _parse_label(server_label)
    if client.job_id and server.job_id and client.job_id != server.job_id:
        return (
            f"this process or its data directory belongs to job {client.job_id}, but the remote "
            f"side runs job {server.job_id}"
        )
    if server.run_id in (None, client.run_id, client.recorded_run_id) or client.run_id is None:
        return None
    has_given_run_id = server.run_id and not is_derived_run_id(server.run_id)
    if not (has_given_run_id or _knows_service_run_id(client)):
        return None
    if not client.job_id:
        return (
            f"this process has run id {client.run_id!r}, but the service has {server.run_id!r}; "
            "if it is meant to join that job, pass that value as --run-id or EPOCHFENCE_RUN_ID"
        )
    if not (server.job_id or server.is_member):
        run_id = client.run_id or client.recorded_run_id or ""
        return (
            f"this process has job {client.job_id} and run id {run_id!r}, but the service has no "
            f"job and run id {server.run_id!r}; if it is meant to serve that job, "
            + (f"start it with --run-id={run_id}" if run_id else "give both the same --run-id")
        )
    return None
