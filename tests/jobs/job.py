"""A cluster whose members run a Trainer."""

import inspect
import json
import statistics
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pytest
from jobs.support import read_events, read_json_lines, wait_for_result
from jobs.trainer import Trainer, compute_gradient, compute_next_weights, get_flag_path

import epochfence
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import Recover
from epochfence.protocol.status import Status, TransferStatus
from epochfence.testing.checker import check_history
from epochfence.testing.cluster import EVENT_FILE_NAME, Cluster, Node
from epochfence.transport.client import send_command

TESTS_DIRECTORY = Path(__file__).parents[1]
PYTHON_PATH = f"{TESTS_DIRECTORY}:{Path(epochfence.__file__).parents[1]}"
"""Child processes import the same copy of the package as the test."""
LOG_TAIL_CHARACTERS = 3000
CLUSTER_KEYWORDS = frozenset(inspect.signature(Cluster).parameters)


def create_command(directory: Path, trainer: type[Trainer], **attributes: object) -> list[str]:
    path = Path(inspect.getfile(trainer)).relative_to(TESTS_DIRECTORY).with_suffix("")
    arguments = [str(directory), ".".join(path.parts), trainer.__name__, json.dumps(attributes)]
    return [sys.executable, "-m", "jobs", *arguments]


class Job(Cluster):
    """`keywords` are the arguments of Cluster and the attributes of `trainer`."""

    def __init__(self, directory: Path, trainer: type[Trainer] = Trainer, **keywords: Any) -> None:
        cluster_names = keywords.keys() & CLUSTER_KEYWORDS - {"final_step"}
        arguments = {"group_count": 3, **{name: keywords.pop(name) for name in cluster_names}}
        self._trainer, self._attributes = trainer, keywords
        arguments.setdefault("command", create_command(directory, trainer, **keywords))
        environment = {"PYTHONPATH": PYTHON_PATH, **arguments.pop("environment", {})}
        super().__init__(directory, environment=environment, **arguments)
        self.all_groups = range(self.group_count)

    def set_trainer(
        self, *nodes: Node, trainer: type[Trainer] | None = None, **attributes: object
    ) -> None:
        """Change the program of `nodes` from their next start on."""
        for node in nodes:
            node.command = create_command(
                self.directory, trainer or self._trainer, **{**self._attributes, **attributes}
            )

    def get_all_members(self) -> list[Node]:
        return self.get_members(*self.all_groups)

    # The fault log, without which the checker cannot explain a removal.

    def record_fault(self, kind: Any, name: str, *nodes: Node) -> None:
        """`kind` is "fault" or "fault_end"."""
        for node in nodes:
            self.record_event(kind, {"name": name, "targets": [node.name]})

    def pause(self, *nodes: Node) -> None:
        self.record_fault("fault", "pause", *nodes)
        super().pause(*nodes)

    def resume(self, *nodes: Node) -> None:
        super().resume(*nodes)
        self.record_fault("fault_end", "pause", *nodes)

    def kill(self, *nodes: Node) -> None:
        super().kill(*nodes)
        for name in ("pause", "hang"):
            self.record_fault("fault_end", name, *nodes)

    def _record_hangs(self) -> None:
        with (self.history_directory / EVENT_FILE_NAME).open("a") as fault_log:
            for event_kind, kind in (("blocked", "fault"), ("unblocked", "fault_end")):
                for event in self.get_events(event_kind):
                    body = {"name": "hang", "targets": [f"group-{event.group}-rank-{event.rank}"]}
                    record = {"time": event.time, "kind": kind, "body": body}
                    print(json.dumps(record), file=fault_log)

    # Control.

    def set_flag(self, name: str, *nodes: Node) -> None:
        for node in nodes:
            get_flag_path(self.directory, name, node.group, node.rank).touch()

    def clear_flag(self, name: str, *nodes: Node) -> None:
        for node in nodes:
            get_flag_path(self.directory, name, node.group, node.rank).unlink()

    def block_trainer(self, name: str, node: Node) -> int:
        """Block `node` in "compute" or "apply" until that flag is cleared. Return the step."""
        start_time = time.time()
        self.set_flag(name, node)
        return self.wait_for_event("blocked", start_time, group=node.group, rank=node.rank).index

    def fail_comparison(self, node: Node) -> None:
        """Release `node` from "apply" with a flipped bit. Of two groups, both then restore."""
        self.set_flag("flip_bit_once", node)
        self.clear_flag("apply", node)

    def remove_group(self, group: int) -> Status:
        """Kill `group`, and wait until the other groups of the epoch have saved a step."""
        remaining = set(self.require_status().groups) - {group}
        self.kill(*self.get_members(group))
        return self.wait_for_groups(remaining)

    def start_slow_heal(self, group: int, copy_seconds: float) -> None:
        """Restart `group` on an empty disk, so that the copy of its padding is throttled."""
        for node in (nodes := self.get_members(group)):
            rate_limit = self._attributes["padding_bytes"] / copy_seconds
            # With the job's initial state, it would replay a short job instead of copying.
            node.environment.update(EPOCHFENCE_HEAL_RATE_LIMIT=str(rate_limit), TRAINER_SEED="1")
        self.restart(*nodes, wipe=True)

    # Observation.

    def require_status(self) -> Status:
        return self.wait_until(lambda _: True, description="a status")

    def get_events(self, kind: str, start_time: float = 0, **fields: object) -> list[Any]:
        events = read_events(self.directory, kind, **fields)
        return [event for event in events if event.time >= start_time]

    def wait_for_event(self, kind: str, start_time: float = 0, **fields: object) -> Any:
        return wait_for_result(
            lambda: self.get_events(kind, start_time, **fields), f"event {kind} with {fields}"
        )[0]

    def wait_for_log(self, node: Node, text: str) -> None:
        wait_for_result(lambda: text in node.read_log(), f"{text!r} in the log of {node.name}")

    def wait_for_more_steps(self, step_count: int = 3) -> Status:
        return self.wait_for_step((self.require_status().saved_step or 0) + step_count)

    def wait_for_stall(self, kind: str) -> Status:
        return self.wait_until(lambda status: status.stall_kind == kind, description=kind)

    def force_stall(self, reason: str) -> None:
        """Wait for a stall that names `reason` and `recover --force`, and run that command."""
        texts = (reason, "recover --force")
        self.wait_until(lambda status: all(text in (status.stall_reason or "") for text in texts))
        assert send_command(self.addresses, self.token, Recover(force=True)).is_successful

    def wait_for_copy(self, fraction: float) -> TransferStatus:
        """Wait until a transfer has verified `fraction` of its snapshot."""
        return self.wait_until(
            lambda status: any(
                0 < fraction * transfer.progress.total_bytes <= transfer.progress.verified_bytes
                for transfer in status.transfers
            ),
            description=f"{fraction:.0%} of a copy",
        ).transfers[0]

    def run_until_error(self, node: Node) -> str:
        """Start `node` unless it runs, wait until it fails, and return its log."""
        self.start(node)
        node.is_exit_expected = True
        assert self.wait_for_exit(node) != [0]
        return node.read_log()

    def wait_for_success(self, nodes: Iterable[Node] | None = None) -> None:
        assert set(self.wait_for_exit(*(nodes or self.get_all_members()))) == {0}

    def get_commands(self, node: Node, kind: str, start_time: float = 0) -> list[dict[str, Any]]:
        """Return the commands of type `kind` that `node` got from its leader, oldest first."""
        events = [
            event
            for path in self.history_directory.glob(f"group-{node.group}-rank-{node.rank}-*.jsonl")
            for event in read_json_lines(path)[1:]
            if event["body"].get("type") == kind and event["time"] >= start_time
        ]
        return [event["body"] for event in sorted(events, key=lambda event: event["time"])]

    def get_member_address(self, node: Node) -> Address:
        return Address(*self.get_commands(node, "EnterEpoch")[-1]["peers"][str(node.group)])

    def get_saved_batches(self) -> list[int]:
        rows = {event.index: event.batch_lists for event in self.get_events("saved")}
        return sorted(index for row in rows.values() for each in row.values() for index in each)

    # Checks.

    def check_saved_steps(self) -> None:
        """Check what `on_saved` saw: one history, the right state and no repeated batch."""
        steps: dict[tuple[int, int], Any] = {}
        for event in self.get_events("saved"):
            first = steps.setdefault((event.rank, event.index), event)
            assert event.state_index == event.index
            for name in ("checksum", "batch_lists", "weight"):
                assert getattr(event, name) == getattr(first, name), (event, first)
        for (rank, index), event in steps.items():
            if previous := steps.get((rank, index - 1)):
                batches = [index for each in event.batch_lists.values() for index in each]
                mean = statistics.fmean(compute_gradient(previous.weight, b) for b in batches)
                assert event.weight == pytest.approx(compute_next_weights(previous.weight, mean))
        batches = self.get_saved_batches()
        assert len(set(batches)) == len(batches)

    def __exit__(self, *exception: object) -> None:
        self.close()
        for node in self.nodes:
            if node.log_path.exists():  # pytest shows this only for a failed test.
                print(f"--- {node.log_path}\n{node.read_log()[-LOG_TAIL_CHARACTERS:]}")
        if exception[0] is None:
            assert not [(node.name, exit_code) for node, exit_code in self.unexpected_exits]
            self.check_saved_steps()
            if self.get_events("saved"):
                self._record_hangs()
                failures = check_history(self.history_directory).list_failures()
                assert not failures, failures
