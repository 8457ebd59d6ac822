"""If a service and its standby are both signalled, one of them stores the last step."""

import asyncio
import signal
from types import SimpleNamespace

import pytest

from epochfence.launcher import shutdown


def signal_service(monkeypatch, peers, is_standby):
    """Return whether the service stores the last step. A standby takes over at its tenth poll."""
    monkeypatch.setattr(shutdown, "SIGNAL_SPREAD_SECONDS", 0.0)
    monkeypatch.setattr(shutdown, "TAKEOVER_TIMEOUT_SECONDS", 120.0)
    polls, shutdowns = [], []

    def get_status():
        polls.append(None)
        is_active = not is_standby or len(polls) >= 10
        return SimpleNamespace(
            job_id="job",
            stall_kind=None if is_active else "standby",
            standbys=("127.0.0.1:1",),
            upload=SimpleNamespace(is_final=False),
            group_details=[SimpleNamespace(state="training" if is_active else "absent")],
            last_step=SimpleNamespace(is_pending=False) if shutdowns else None,
        )

    async def fetch_peer_infos():
        return [SimpleNamespace(is_active=is_active) for is_active in peers]

    async def run_service():
        serving = asyncio.create_task(asyncio.Event().wait())
        callbacks = (get_status, fetch_peer_infos, lambda: shutdowns.append(None))
        with shutdown.cancel_on_signal(serving, *callbacks, is_supervised=False):
            signal.raise_signal(signal.SIGTERM)
            await asyncio.wait([serving])

    asyncio.run(run_service())
    return bool(shutdowns)


@pytest.mark.parametrize("is_standby", [False, True])
def test_service_stores_the_last_step_unless_its_peer_still_answers(monkeypatch, is_standby):
    assert signal_service(monkeypatch, [], is_standby)
    assert not signal_service(monkeypatch, [is_standby], is_standby)
