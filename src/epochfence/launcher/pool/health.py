"""Runs the operator's `--health-check` command."""

import asyncio
from collections.abc import Mapping

from epochfence.errors import ConfigurationError
from epochfence.launcher.process import describe_exit, start_process

TIMEOUT_SECONDS = 120.0
MAX_OUTPUT_LENGTH = 200


async def run_health_check(command: str, environment: Mapping[str, str]) -> str | None:
    """Return why the machine is unhealthy, "" if it is healthy, or None if nothing could run."""
    last_lines = [b""]

    def record_lines(lines: bytes) -> None:
        last_lines[:] = lines.strip().splitlines()[-1:] or last_lines

    try:
        shell = ("/bin/sh", "-c", command)
        async with start_process(shell, environment, record_lines, record_lines) as process:
            async with asyncio.timeout(TIMEOUT_SECONDS):  # `wait_for` may lose a cancellation.
                exit_code = await process.wait_for_exit()
    except TimeoutError:
        return f"its health check did not end within {TIMEOUT_SECONDS:g} s"
    except (ConfigurationError, OSError, RuntimeError):  # A process or thread limit is reached.
        return None
    output = last_lines[0].decode(errors="replace")[:MAX_OUTPUT_LENGTH]
    text = f"its health check {describe_exit(exit_code)}" + (f": {output}" if output else "")
    return text if exit_code else ""
