"""Launchers get the changes that concern them at once, and little else."""

import pytest
from msgspec.structs import replace

from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.status import ProgramReport
from epochfence.quorum.machine import QuorumMachine
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.subscriptions import CHECK_SECONDS, Subscriptions
from epochfence.transport.credentials import Credentials
from epochfence.transport.framing import encode_frame

PACKET_OVERHEAD_BYTES = 2 * 78
"""Of a segment and its acknowledgement."""


def create_status(step, hung_group=None):
    status = QuorumMachine(QuorumSettings(256, 129), [], 1, 0.0).get_status()
    groups = [
        replace(g, state="hung" if g.group == hung_group else "training")
        for g in status.group_details
    ]
    standbys = ("192.168.100.101:29400", "192.168.100.102:29400")
    return replace(
        status,
        job_id="f" * 16,
        epoch=step,
        saved_step=step,
        stall_kind=None,
        standbys=standbys,
        group_details=groups,
    )


def subscribe_launchers():
    subscriptions, status = Subscriptions(), create_status(1)
    for launcher in range(2048):
        subscriptions.renew_subscription(launcher, (launcher // 8,), status, 0)
    return subscriptions


def test_2048_launchers_cause_less_than_one_megabit_per_second():
    subscriptions, sizes = subscribe_launchers(), []
    for tick in range(1, int(30 / CHECK_SECONDS) + 1):
        due = subscriptions.iter_due_messages(create_status(tick), tick * CHECK_SECONDS)
        sizes += [len(encode_frame(message)) + PACKET_OVERHEAD_BYTES for _, message in due]
    assert len(sizes) == 3 * 2048 and 8 * sum(sizes) / 30 < 1e6


def test_change_of_a_group_reaches_only_its_launchers():
    subscriptions = subscribe_launchers()
    subscriptions.remove_subscription(8)
    due = dict(subscriptions.iter_due_messages(create_status(2, hung_group=1), CHECK_SECONDS))
    assert list(due) == list(range(9, 16)) and due[9].group_states == {1: "hung"}


def test_change_of_the_peers_reaches_a_launcher_at_once():
    subscriptions, status = Subscriptions(), create_status(1)
    for launcher, is_running in enumerate((False, True, True)):
        subscriptions.record_report(launcher, ProgramReport((0, 0), is_running))
        subscriptions.renew_subscription(launcher, (launcher,), status, 0)
    assert list(dict(subscriptions.iter_due_messages(status, 0))) == [0, 1]
    subscriptions.remove_subscription(2)
    due = dict(subscriptions.iter_due_messages(status, 0))
    assert list(due) == [1] and not due[1].peers.is_running


@pytest.mark.parametrize(
    ("events", "expected"),
    [
        ([{0: "absent"}, {1: "finished"}], True),
        ([{0: "silent"}, {1: "finished"}, {0: "absent"}], True),
        ([{0: "absent"}, ProgramReport()], True),
        ([{0: "finished"}, {1: "silent"}], False),
        ([{0: "finished", 1: "absent"}], False),
        ([ProgramReport(), {0: "absent"}], False),
        ([{0: "absent"}, None], False),
    ],
)
def test_status_tells_a_stop_from_an_outage(events, expected):
    """An event is a change of group states, a launcher's report, or None for its disconnect."""
    subscriptions, status = Subscriptions(), create_status(1)
    subscriptions.record_report(1, ProgramReport((0, 0), True))
    subscriptions.renew_subscription(0, (), status, 0)
    for event in events:
        if isinstance(event, dict):
            groups = [replace(g, state=event.get(g.group, g.state)) for g in status.group_details]
            status = replace(status, group_details=groups)
        else:
            subscriptions.record_report(1, event)
        message = subscriptions.renew_subscription(0, (), status, 0)
    assert message.is_last_departure_planned == expected


def test_group_of_a_frozen_launcher_is_not_expected_after_a_minute():
    subscriptions, status = Subscriptions(), create_status(1, hung_group=2)
    subscriptions.record_report(0, ProgramReport((0, 0), True, expected_groups=((2, 0),)))
    subscriptions.renew_subscription(0, (2,), status, 0)
    assert subscriptions.get_expected_groups() == {2: 0}
    for now in range(1, 61):
        list(subscriptions.iter_due_messages(status, now))
    assert not subscriptions.get_expected_groups()


@pytest.mark.parametrize("hung_seconds", [range(200), (1, 3), (0, 1, 2, 3, 4, 5, 6)])
def test_group_of_a_running_launcher_stays_expected(hung_seconds):
    subscriptions, watcher = Subscriptions(), StatusWatcher((), Credentials(""))
    watcher.send_message = lambda message: subscriptions.record_report(0, message.programs)
    watcher.report_programs(ProgramReport((0, 0), True, expected_groups=((2, 0),)))
    healthy, hung = create_status(1), create_status(1, hung_group=2)
    subscriptions.renew_subscription(0, (2,), healthy, 0)
    for now in range(1, 100):
        for _, status in subscriptions.iter_due_messages(
            hung if now in hung_seconds else healthy, now
        ):
            watcher._answer_status(status, now)
        assert subscriptions.get_expected_groups() == {2: 0}


def test_pause_of_the_service_drops_no_report():
    subscriptions, status = Subscriptions(), create_status(1, hung_group=2)
    subscriptions.record_report(0, ProgramReport((0, 0), True, expected_groups=((2, 0),)))
    for now in (0, 600):
        subscriptions.renew_subscription(0, (2,), status, now)
    assert subscriptions.get_expected_groups() == {2: 0}
