"""The copies of a chunk are spread over machines, whatever their addresses."""

import os
import subprocess
import sys

import pytest
from scenarios.scripted_job import COMMIT, ScriptedJob, create_epoch, create_report

from epochfence.protocol.records import Address
from epochfence.system.machine_id import read_machine_id

MACHINES = (0, 1, 2, 0, 1, 2, 0)
"""By group."""


def start_epoch(describe_member):
    """Return the epoch that follows the loss of an eighth group."""
    epoch = create_epoch(8, 5)
    job = ScriptedJob(8, 5, [epoch, COMMIT])
    for group, machine in enumerate((*MACHINES, 3)):
        kernel, namespace, host = describe_member(group, machine)
        fields = {"addresses": (Address(host, 1),), "machine_ids": ((kernel, namespace),)}
        job.connect_group(group, create_report(epoch, attempt=0, **fields))
    job.run_for(1)
    job.kill_groups(7)
    job.wait_until(lambda: job.epoch.groups == tuple(range(7)))
    return job.epoch


@pytest.mark.parametrize(
    "describe_member",
    [
        lambda group, machine: (f"kernel-{machine}", f"net-{machine}", f"host-{group}"),
        lambda group, machine: (f"kernel-{machine}", f"net-{group}", f"host-{group}"),
        lambda group, machine: ("kernel", f"net-{machine}", f"host-{group}"),
        lambda group, machine: ("kernel", "net", f"host-{machine}"),
        lambda group, machine: (*["" if machine else "kernel"] * 2, f"host-{machine}"),
    ],
    ids=["interfaces", "containers", "namespaces", "cloned-kernels", "hidden-ids"],
)
def test_groups_that_share_machines_keep_copies_on_several_machines(describe_member):
    epoch = start_epoch(describe_member)
    machines = [MACHINES[group] for group in 2 * epoch.holders]
    assert epoch.data_count == 1
    assert all(len(set(machines[start : start + 3])) > 1 for start in range(len(MACHINES)))


def test_groups_on_separate_machines_use_the_erasure_code():
    epoch = start_epoch(lambda group, _: (f"kernel-{group}", f"net-{group}", f"host-{group}"))
    assert epoch.data_count > 1


def test_hidden_kernel_id_is_empty(monkeypatch):
    def read_text(path):
        raise FileNotFoundError(path)

    monkeypatch.setattr("pathlib.Path.read_text", read_text)
    assert read_machine_id.__wrapped__() == ("", "")


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_process_in_another_namespace_has_the_same_kernel_id():
    script = "from epochfence.system.machine_id import *; print(*read_machine_id())"
    command = [sys.executable, "-c", script]
    own, other = (
        tuple(subprocess.check_output([*prefix, *command], text=True).split())
        for prefix in ([], ["unshare", "--net"])
    )
    assert own == read_machine_id()
    assert other[0] == own[0] and other[1] != own[1]
