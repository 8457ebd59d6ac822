"""Polling, event files and ports for all tests."""

import json
import random
import socket
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any, TypeVar

TIMEOUT_SECONDS = 60.0
POLL_SECONDS = 0.02
EPHEMERAL_PORTS_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")

ResultT = TypeVar("ResultT")


def wait_for_result(
    function: Callable[[], ResultT],
    description: str = "the condition",
    poll_seconds: float = POLL_SECONDS,
) -> ResultT:
    """Return the first true result of `function`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := function()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS:g} s for {description}")
        time.sleep(poll_seconds)
    return result


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    """Return the complete lines of a file that may still grow, or not exist yet."""
    lines = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
    # SIGKILL can cut an event at a page boundary, and another process appends to that line.
    return [json.loads(line[max(0, line.rfind(b'{"kind": ')) :]) for line in lines]


def read_events(directory: Path, kind: str, **fields: object) -> list[Any]:
    expected = {"kind": kind, **fields}.items()
    events = read_json_lines(directory / "events.jsonl")
    return [SimpleNamespace(**event) for event in events if expected <= event.items()]


def iter_free_ports() -> Iterator[int]:
    """Yield ports below the ephemeral range, so that no outgoing connection takes them."""
    first_ephemeral_port = int(EPHEMERAL_PORTS_PATH.read_text().split()[0])
    ports = range(10_000, max(first_ephemeral_port, 12_000))  # That range may cover all ports.
    for port in random.SystemRandom().sample(ports, 100):
        with suppress(OSError):
            with socket.socket() as probe:
                probe.bind(("0.0.0.0", port))  # Also fails if another local address has the port.
            yield port


_hidden_hooks: list[Callable[..., object]] = []


def hide_variables(hook: Callable[..., object]) -> Callable[..., object]:
    """Wrap a step hook that injects a fault, whose variables no replay probe may reset."""
    _hidden_hooks.append(hook)
    reference = weakref.ref(hook)
    return lambda *arguments: reference()(*arguments)
