"""A waiting `resize` and an added launcher meet a frozen service's successor, in virtual time."""

import math
from dataclasses import MISSING, fields
from functools import partial

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.scripted_job import OTHER_CONNECTION, TICK_SECONDS, create_value, recover_job

from epochfence.cli import requests
from epochfence.errors import ConfigurationError
from epochfence.launcher import resizing
from epochfence.launcher.placement import LauncherPosition
from epochfence.launcher.settings import LauncherSettings
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import Address, Term
from epochfence.protocol.service_messages import GetStatus, Resize
from epochfence.quorum.subscriptions import Subscriptions
from epochfence.transport import client
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS

FROZEN_ADDRESS, SUCCESSOR_ADDRESS = Address("127.0.0.1", 1), Address("127.0.0.1", 2)
TAKEOVER_SECONDS = 3


class AddedLauncher:
    """Selects the groups of `run --group=3`. A ConfigurationError is the exit code 2."""

    def __init__(self, data_directory):
        values = {each.name: None for each in fields(LauncherSettings) if each.default is MISSING}
        values |= {"groups": (3,), "group_size": 1, "position": LauncherPosition()}
        settings = LauncherSettings(**values | {"data_directory": data_directory})
        self._watcher = StatusWatcher((), Credentials(""))
        self._selection = resizing.GroupSelection(settings, self._watcher)
        self.assignments = self.error = None

    def receive_status(self, status):
        if self.assignments is None and self.error is None:
            self._watcher.status = Subscriptions().renew_subscription(0, (), status, 0.0)
            try:
                self.assignments = self._selection.select_initial_groups(self._watcher.status)
            except ConfigurationError as error:
                self.error = error


class TakeoverClock:
    """Replaces the `time` module. The successor saves steps from TAKEOVER_SECONDS on."""

    def __init__(self, launcher, launcher_start_seconds):
        self.successor = recover_job(group_count=3)
        self._launcher, self._launcher_start_seconds = launcher, launcher_start_seconds
        self._now = 0.0

    def monotonic(self):
        return self._now

    def sleep(self, seconds):
        for _ in range(math.ceil(seconds / TICK_SECONDS)):
            self._now += TICK_SECONDS
            if self._now >= TAKEOVER_SECONDS:
                self.successor.acknowledge_step(value=create_value(self.successor.next_step))
                self.successor.run_tick()
            if self._now >= self._launcher_start_seconds:
                self._launcher.receive_status(self.successor.get_status())


class VirtualConnection:
    """Replaces ServiceConnection. The frozen service answers nothing after time 0."""

    def __init__(self, clock, address, _token):
        self._clock, self._is_successor, self._answer = clock, address == SUCCESSOR_ADDRESS, None
        if not self._is_successor and clock.monotonic() > 0:
            self.receive_message(HANDSHAKE_TIMEOUT_SECONDS)

    def fetch_info(self):
        counter = self._clock.successor.get_status().term - (0 if self._is_successor else 1)
        return ServiceInfo(Term(counter, counter), "job", True, True, (), {})

    def send_message(self, message):
        if self._is_successor and isinstance(message, GetStatus):
            self._answer = self._clock.successor.get_status()
        elif self._is_successor:
            self._clock.successor.send_message(OTHER_CONNECTION, message)

    def receive_message(self, timeout):
        if self._answer is None:
            self._clock.sleep(timeout)
            raise TimeoutError
        return self._answer

    def close(self):
        pass


@parametrize_trigger(
    "start_seconds",
    15,
    TAKEOVER_SECONDS,
    "the command repeats the growth after the launcher's wait",
)
def test_launcher_that_is_added_after_a_takeover_starts_its_group(
    tmp_path, monkeypatch, start_seconds
):
    launcher = AddedLauncher(tmp_path)
    clock = TakeoverClock(launcher, start_seconds)
    monkeypatch.setattr(requests, "time", clock)
    monkeypatch.setattr(resizing, "time", clock)
    monkeypatch.setattr(client, "ServiceConnection", partial(VirtualConnection, clock))
    quorum = f"{FROZEN_ADDRESS},{SUCCESSOR_ADDRESS}"
    with pytest.raises(TimeoutError, match="no saved step confirmed"):  # Group 3 has no member.
        command = Resize(4, 4, is_service_command_updated=True)
        requests.execute_operation(quorum, None, "job", command, timeout=20)
    assert "waiting for group 3" in clock.successor.get_status().operation
    check_promise("--group=3 is outside 0..2" not in str(launcher.error), launcher.error)
    assert [assignment.group for assignment in launcher.assignments] == [3]
