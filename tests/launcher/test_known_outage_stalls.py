"""Launchers that leave a job stalled after an outage of several machines."""

import asyncio
from dataclasses import MISSING, fields

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.launcher import job
from epochfence.launcher.placement import LauncherPosition
from epochfence.launcher.resizing import GroupSelection
from epochfence.launcher.settings import LauncherSettings, ServiceSettings
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.records import Address
from epochfence.protocol.status import LauncherStatus
from epochfence.transport.credentials import Credentials

OUTAGE_START_SECONDS, RUN_END_SECONDS, TIMEOUT_SECONDS = 10, 200, 300


def create_settings(**overrides):
    values = {each.name: None for each in fields(LauncherSettings) if each.default is MISSING}
    values |= {"quorum": (), "token": "", "group_size": 1, "position": LauncherPosition()}
    return LauncherSettings(**values | overrides)


class OutageClock:
    """Replaces the `time` and `asyncio` modules. Each sleep delivers the service's status."""

    def __init__(self, watcher, outage_seconds):
        self._watcher, self._outage_seconds, self._now = watcher, outage_seconds, 0.0
        self._deliver_status()

    def monotonic(self):
        return self._now

    async def sleep(self, seconds):
        self._now += seconds
        assert self._now < TIMEOUT_SECONDS, "the launcher keeps its service after the run's end"
        self._deliver_status()

    def _deliver_status(self):
        is_outage = 0 <= self._now - OUTAGE_START_SECONDS < self._outage_seconds
        has_run_ended = self._now >= RUN_END_SECONDS
        peer_state = "absent" if is_outage else "finished" if has_run_ended else "training"
        status = LauncherStatus(
            job_id="job",
            has_epoch=True,
            saved_step=10,
            group_count=3,
            group_size=1,
            min_replicas=2,
            all_states=frozenset({"absent", peer_state}),
            group_states={},
            ended_run_count=int(has_run_ended),
            has_run_ended=has_run_ended,
        )
        self._watcher._record_status(status, self._now)


@pytest.mark.parametrize("outage_seconds", [50, 70, 180])
def test_drained_launcher_keeps_its_service_until_the_run_ends(
    tmp_path, monkeypatch, outage_seconds
):
    launcher = job.Launcher(create_settings(groups=(0,), data_directory=tmp_path))
    clock = OutageClock(launcher._watcher, outage_seconds)
    monkeypatch.setattr(job, "time", clock)
    monkeypatch.setattr(job, "asyncio", clock)
    with launcher._files:
        asyncio.run(launcher._serve_other_launchers())
    assert clock.monotonic() >= RUN_END_SECONDS


@parametrize_trigger("group_count", 5, 3, "the launcher starts no empty group beyond its --groups")
def test_launcher_of_the_whole_job_starts_the_empty_groups_that_a_recovery_needs(
    tmp_path, group_count
):
    service = ServiceSettings(Address("127.0.0.1", 0), None, ())
    settings = create_settings(group_count=group_count, service=service, data_directory=tmp_path)
    selection = GroupSelection(settings, StatusWatcher((), Credentials("")))
    # The status in scenarios/resize/empty-added-groups-complete-the-proof.txt.
    status = LauncherStatus(
        job_id=None,
        has_epoch=False,
        saved_step=None,
        group_count=group_count,
        group_size=1,
        min_replicas=group_count // 2 + 1,
        all_states=frozenset({"starting"}),
        group_states={},
        stall_kind="recovering",
        group_limit=group_count,
        waiting_group_limit=5,
    )
    assignments = selection.select_initial_groups(status) + selection.select_added_groups(status)
    groups = sorted(assignment.group for assignment in assignments)
    assert groups[:3] == [0, 1, 2]
    check_promise(groups == [0, 1, 2, 3, 4], groups)
