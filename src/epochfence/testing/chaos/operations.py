"""Runs `epochfence resize` and `epochfence rollback` against a scenario's job."""

import os
import subprocess
import sys
from collections.abc import Callable

from epochfence.protocol.schedule import parse_batch_position
from epochfence.testing.chaos import fault_schema as schema
from epochfence.testing.chaos.testbed import ScenarioError, Testbed


def _start_command(testbed: Testbed, *arguments: str) -> Callable[[], bool]:
    """Return a function that tells whether the command has succeeded."""
    quorum = ",".join(map(str, testbed.cluster.addresses))
    environment = {k: v for k, v in os.environ.items() if not k.startswith("EPOCHFENCE_")}
    process = subprocess.Popen(
        [sys.executable, "-m", "epochfence", *arguments, f"--quorum={quorum}"],
        env=environment | testbed.cluster.credential_variables,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    testbed.resources.enter_context(process)
    testbed.resources.callback(process.kill)

    def has_succeeded() -> bool:
        if process.poll():
            raise ScenarioError(f"the command failed: {process.communicate()[1].strip()}")
        return process.returncode == 0

    return has_succeeded


def start_resize(testbed: Testbed, fault: schema.Resize) -> Callable[[], bool]:
    """Added groups start once the service admits them. Removed ones must exit by themselves."""
    added = testbed.get_nodes(range(testbed.group_count, fault.groups))
    removed = testbed.get_nodes(range(fault.groups, testbed.group_count))
    size = (f"--groups={fault.groups}", f"--min-replicas={fault.min_replicas}")
    has_succeeded = _start_command(testbed, "resize", *size, "--service-command-updated")
    testbed.wait_for_status(lambda status: has_succeeded() or status.operation, "the resize")
    testbed.group_count, testbed.min_replicas = fault.groups, fault.min_replicas
    testbed.start(*added)
    return lambda: has_succeeded() and not any(node.is_running for node in removed)


def start_rollback(testbed: Testbed, fault: schema.Rollback) -> Callable[[], bool]:
    checkpoint = testbed.wait_for_status(
        lambda status: len(status.retained_checkpoints) > fault.checkpoint_age,
        f"{fault.checkpoint_age + 1} retained checkpoints",
    ).retained_checkpoints[-1 - fault.checkpoint_age]
    arguments = [f"--to-step={checkpoint.step}", "--yes"]
    if fault.skipped_batch_count:
        first = parse_batch_position(checkpoint.batch_position).batch_count
        arguments.append(f"--skip-batches={first}-{first + fault.skipped_batch_count - 1}")
    has_succeeded = _start_command(testbed, "rollback", *arguments)
    testbed.wait_for_status(lambda status: has_succeeded() or status.operation, "the rollback")
    return has_succeeded
