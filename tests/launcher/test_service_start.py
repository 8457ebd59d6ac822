"""A launcher's service that ends before it listens."""

import asyncio
import signal

import pytest

from epochfence.launcher.errors import CommandError
from epochfence.launcher.service import ServiceSupervisor
from epochfence.launcher.settings import ServiceSettings
from epochfence.protocol.records import Address


def test_killed_service_is_restarted_and_a_failed_one_is_reported(monkeypatch):
    supervisor = ServiceSupervisor(None, ServiceSettings(Address("127.0.0.1", 0), None, ()))
    exit_codes = iter([-signal.SIGKILL, 2])

    async def run_service():
        return next(exit_codes)

    monkeypatch.setattr(supervisor, "_run_service", run_service)
    with pytest.raises(CommandError, match="code 2 before it listened"):
        asyncio.run(supervisor.supervise_service())
