"""A launcher's choice between a stalled, active service and a standby."""

import asyncio
from types import SimpleNamespace

import pytest

from epochfence.launcher import locator
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import Address, Term
from epochfence.protocol.status import LauncherStatus
from epochfence.transport.credentials import Credentials

ACTIVE, STANDBY = Address("active", 1), Address("standby", 1)
STATUS = LauncherStatus(None, False, None, 2, 1, 2, frozenset(), {}, "recovering")


@pytest.mark.parametrize(
    ("status_age", "has_exited", "has_taken_over", "expected"),
    [
        (0, False, False, ACTIVE),
        (8, False, False, ACTIVE),
        (11, False, False, STANDBY),
        (0, True, False, STANDBY),
        (0, False, True, STANDBY),
    ],
)
def test_launcher_stays_with_a_slow_service_that_has_sent_a_status(
    monkeypatch, status_age, has_exited, has_taken_over, expected
):
    async def fetch_service_info(address, *_):
        if address == STANDBY:
            return ServiceInfo(Term(2, 2), None, has_taken_over, has_taken_over, (), {})
        return None if has_exited else await asyncio.Event().wait()

    async def send_command(*_):
        return next(statuses, None)

    statuses, now = iter([STATUS]), 0.0
    watcher = StatusWatcher((ACTIVE, STANDBY), Credentials(""))
    monkeypatch.setattr(locator, "fetch_service_info", fetch_service_info)
    monkeypatch.setattr(locator, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(watcher, "send_command", send_command)
    asyncio.run(watcher.refresh_status())
    now += status_age
    asyncio.run(watcher.refresh_status())
    assert watcher.locator.address == expected
