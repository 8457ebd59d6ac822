"""Real launchers under a seeded sequence of faults, checked against the members' own records."""

import os
import random
import shutil
import signal
import sys
import time
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import pytest
from jobs.support import wait_for_result
from launcher.commands import is_alive, wait_for_steps

from epochfence.testing.checker import check_history

PROGRAM = Path(__file__).with_name("ledger_program.py")
GROUPS, GROUP_SIZE, MODULUS = (0, 1, 2), 2, 1_000_003
PAUSE_SECONDS = (0.3, 1.5, 4.0)
FAULT_NAMES = (
    "kill_member",
    "pause_member",
    "restart_machine",
    "pause_machine",
    "restart_service",
    "restart_everything",
    "replace_disk",
)


def signal_processes(pids, signal_number):
    for pid in filter(is_alive, pids):
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class FaultyJob:
    """A pool has a machine for each rank and a spare. Otherwise, each machine runs one group."""

    def __init__(self, workspace, is_pool, seed):
        self._workspace, self._is_pool, self._random = workspace, is_pool, random.Random(seed)
        self._service_options = ("--min-replicas=2", "--history-dir=history")
        self._service, self._quorum = workspace.start_service(len(GROUPS), *self._service_options)
        self.launchers = {}
        for index in range(len(GROUPS) * GROUP_SIZE + 1) if is_pool else GROUPS:
            self._start_machine(index)

    def _start_machine(self, index):
        position = ("--pool", "--members-per-machine=1") if self._is_pool else (f"--group={index}",)
        options = (f"--quorum={self._quorum}", f"--group-size={GROUP_SIZE}", "--standbys=0")
        paths = (f"--data-dir=machine-{index}", "--history-dir=history")
        self.launchers[index] = self._workspace.start_command(
            "run", *position, *options, *paths, "--", sys.executable, PROGRAM
        )

    def _start_service(self):
        options = (f"--listen={self._quorum}", *self._service_options)
        self._service, _ = self._workspace.start_service(len(GROUPS), *options)

    def _kill_command(self, command):
        command.process.kill()
        assert command.wait_for_exit() == -signal.SIGKILL, "the command had already exited"
        wait_for_result(lambda: not any(map(is_alive, command.get_child_pids())), "no child")

    def _choose_machine(self):
        return self._random.choice(sorted(self.launchers))

    def _choose_member(self):
        """If the previous fault has ended the drawn group's process, another group's is used."""
        group, rank = self._random.choice(GROUPS), self._random.randrange(GROUP_SIZE)

        def find_running_pid():
            groups = GROUPS[group:] + GROUPS[:group]
            events = (self._workspace.wait_for_event("saved", group=g, rank=rank) for g in groups)
            return next((event.pid for event in events if is_alive(event.pid)), None)

        return wait_for_result(find_running_pid, f"a running process of rank {rank}")

    def _pause_processes(self, pids):
        signal_processes(pids, signal.SIGSTOP)
        time.sleep(self._random.choice(PAUSE_SECONDS))
        signal_processes(pids, signal.SIGCONT)

    def kill_member(self):
        signal_processes([self._choose_member()], signal.SIGKILL)

    def pause_member(self):
        self._pause_processes([self._choose_member()])

    def pause_machine(self):
        launcher = self.launchers[self._choose_machine()]
        self._pause_processes([launcher.process.pid, *launcher.get_child_pids()])

    def restart_machine(self, is_disk_lost=False):
        self._kill_command(self.launchers[index := self._choose_machine()])
        if is_disk_lost:
            shutil.rmtree(self._workspace.directory / f"machine-{index}")
        time.sleep(self._random.choice(PAUSE_SECONDS))
        self._start_machine(index)

    def replace_disk(self):
        self.restart_machine(is_disk_lost=True)

    def restart_service(self):
        self._kill_command(self._service)
        self._start_service()

    def restart_everything(self):
        for command in (commands := [self._service, *self.launchers.values()]):
            assert command.process.poll() is None
            command.process.kill()
        for command in commands:
            self._kill_command(command)
        self._start_service()
        for index in self._random.sample(sorted(self.launchers), len(self.launchers)):
            self._start_machine(index)

    def inject_faults(self):
        """Inject each fault once. Every second one hits the recovery from the previous one."""
        for position, name in enumerate(self._random.sample(FAULT_NAMES, len(FAULT_NAMES))):
            if position % 2 == 0:
                wait_for_steps(self._quorum, *GROUPS)
            print("injecting", name)
            getattr(self, name)()
            assert all(each.process.poll() is None for each in self.launchers.values())
        wait_for_steps(self._quorum, *GROUPS)


def check_records(saved_events, finished_events):
    steps = {}
    for event in saved_events:
        value = (event.batch_indexes, event.chain)
        assert steps.setdefault(event.index, value) == value, f"two values of step {event.index}"
    for previous, index in pairwise(sorted(steps)):
        batch_indexes, chain = steps[index]
        if index == previous + 1:  # A power loss can prevent every `on_saved` of a step.
            assert chain == (31 * steps[previous][1] + sum(batch_indexes)) % MODULUS
    reported = [index for batch_indexes, _ in steps.values() for index in batch_indexes]
    assert len(set(reported)) == len(reported), "a batch is in two steps"

    assert len(finished_events) == len(GROUPS) * GROUP_SIZE
    for event in finished_events:
        assert (event.index, event.chain) == (max(steps), steps[max(steps)][1])
        assert event.total == len(event.batch_indexes), "a batch was trained twice"
        assert set(reported) <= set(event.batch_indexes), "a saved step is lost"
        assert event.total - len(reported) <= len(GROUPS) * (event.index - len(steps))


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("is_pool", [False, True], ids=["fixed indexes", "pool"])
def test_job_keeps_its_promises_under_random_faults(workspace, is_pool, seed):
    job = FaultyJob(workspace, is_pool, seed)
    job.inject_faults()
    workspace.set_flag("stop")
    assert {launcher.wait_for_exit() for launcher in job.launchers.values()} == {0}
    check_records(workspace.get_events("saved"), workspace.get_events("finished"))
    report = check_history(workspace.directory / "history", is_interrupted=True)
    assert not report.violations
    # The checker cannot judge removals without a fault log. The launchers' exits are checked above.
    assert all(gap.promises == ("P6",) for gap in report.missing_evidence)
