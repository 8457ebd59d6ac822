"""A command succeeds only if the machine has synced its result."""

import asyncio
import math
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace
from pool.test_assignments import create_record, start_training

from epochfence.launcher.pool.disk import FORMAT_VERSION, StoredMachine
from epochfence.launcher.pool.launcher import PoolLauncher
from epochfence.pool.table import Reply
from epochfence.protocol.pool import Cordon, CordonMachine, PoolShape
from epochfence.protocol.service_messages import CommandResult

COMMAND_CONNECTION = 100
CORDON = Cordon("operator", "a fan")


def review_command(pool):
    pool.pool.review_pool(pool.get_view(), pool.now)
    messages = (each.message for each in pool.pool.take_outputs() if isinstance(each, Reply))
    (result,) = (message for message in messages if isinstance(message, CommandResult))
    return result


def start_cordon(name):
    pool = start_training()
    command = CordonMachine(name, True, CORDON.reason)
    pool.pool.handle_command(COMMAND_CONNECTION, command, pool.get_view(), pool.now)
    return pool


@pytest.mark.parametrize("name", ["m1", "s0"])
@pytest.mark.parametrize("write_error", ["", "it cannot write its record"])
def test_cordon_fails_if_its_record_is_not_written(name, write_error):
    pool = start_cordon(name)
    record = replace(pool.reports[name].record, position=None, cordon=CORDON)
    pool.update_report(name, record=record, write_error=write_error)
    result = review_command(pool)
    assert result.is_successful == (not write_error)
    assert pool.get_status(name).state == "cordoned"


def test_cordon_fails_if_another_command_lifts_it_before_its_sync():
    pool = start_cordon("s0")
    command = CordonMachine("s0", False)
    pool.pool.handle_command(COMMAND_CONNECTION + 1, command, pool.get_view(), pool.now)
    pool.pool.handle_disconnect(COMMAND_CONNECTION + 1, pool.now)
    assert not review_command(pool).is_successful


def test_launcher_reports_a_failed_write_of_its_record():
    stored = StoredMachine(FORMAT_VERSION, PoolShape(1, 1), create_record("s0"))
    launcher = MagicMock(_stored=stored, _groups=[], _resuming_until=0, _write_error="")
    launcher._written_at, launcher._disk.write_machine.side_effect = -math.inf, OSError("EIO")
    asyncio.run(PoolLauncher._store_machine(launcher, replace(stored.record, cordon=CORDON)))
    report = PoolLauncher._create_report(launcher)
    assert report.record.cordon == CORDON and "EIO" in report.write_error
