"""The running cluster of one scenario, with its proxy, its agents and its latest status."""

import random
import secrets
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

import msgspec

from epochfence.errors import EpochfenceError
from epochfence.protocol.records import Address
from epochfence.protocol.status import Status
from epochfence.testing.chaos import fault_schema as schema
from epochfence.testing.chaos.control import CONTROL_VARIABLE, NODE_VARIABLE, ControlServer
from epochfence.testing.chaos.lightweight_nodes import create_lightweight_nodes
from epochfence.testing.chaos.proxy import Proxy
from epochfence.testing.chaos.scenario import Scenario
from epochfence.testing.cluster import Cluster, Node, describe_status, has_epoch_saved_step

SERVICE_COMMAND = (sys.executable, "-m", "epochfence.testing.chaos.service", "serve")
POLL_SECONDS = 0.01
STATUS_SECONDS = 0.05
STATUS_SECONDS_PER_GROUP = 0.0005
"""A status grows with the group count, and polling must not load the service."""
RECOVERY_STEP_COUNT = 3

ResultT = TypeVar("ResultT")


class ScenarioError(EpochfenceError):
    """A fault could not be injected, or the job did not do what the scenario waits for."""


class Testbed:
    __test__ = False

    def __init__(
        self, scenario: Scenario, directory: Path, on_status: Callable[[Status], None]
    ) -> None:
        self.scenario, self._on_status = scenario, on_status
        self.failure: str | None = None
        """The first failure, which ends all waits."""
        self.status: Status | None = None
        """None while no service answers."""
        self.peak_counters: dict[str, int] = {}
        """The highest value of each counter. A service starts counting at 0."""
        self.group_count, self.min_replicas = scenario.cluster.groups, scenario.min_replicas
        self.reverted_file_count = 0
        """The files that lost unsynced writes in power losses."""
        self._stopped = threading.Event()
        self.started_at = time.monotonic()
        """Of the process at first, then of the scenario's first fault-free steps."""
        self._deadline = self.started_at + scenario.timeout
        self._lock = threading.Lock()
        self._impaired: dict[int, Collection[Node]] = {}
        self.undo_directory = directory.absolute() / "unsynced"
        self.backup_directory = directory / "old-disks"
        with ExitStack() as resources:
            self.proxy = None
            if scenario.has_fault(schema.NetworkFault):
                self.proxy = Proxy(random.Random(scenario.seed))
                resources.callback(self.proxy.close)
            self.control = ControlServer(
                self._get_route if self.proxy else None,
                str(self.undo_directory) if scenario.has_fault(schema.PowerLoss) else None,
                scenario.has_fault(schema.TrainerFault),
            )
            resources.callback(self.control.close)
            self.cluster = resources.enter_context(self._create_cluster(directory))
            self.service = self.cluster.services[0]
            """The service that should be running."""
            self.members = self._create_members()
            """The nodes of each group."""
            poller = threading.Thread(target=self._poll_status, daemon=True)
            poller.start()
            resources.callback(poller.join)
            resources.callback(self._stopped.set)
            self.resources = resources.pop_all()
            self.close = self.resources.close

    def _create_cluster(self, directory: Path) -> Cluster:
        scenario, settings = self.scenario, self.scenario.cluster
        environment = {CONTROL_VARIABLE: self.control.name}
        if settings.copy_seconds:
            rate = sum(scenario.workload.get_shard_tensor_sizes()) / settings.copy_seconds
            environment["EPOCHFENCE_HEAL_RATE_LIMIT"] = str(rate)
        moves_service = scenario.has_fault(schema.SecondService) or any(
            isinstance(fault, schema.Kill) and fault.moves_service for fault in scenario.faults
        )
        return Cluster(
            directory,
            group_count=settings.groups,
            group_size=scenario.workload.group_size,
            min_replicas=scenario.min_replicas,
            workload=None if settings.lightweight_processes else scenario.workload,
            final_step=settings.final_step,
            environment=environment,
            service_command=SERVICE_COMMAND,
            service_options=msgspec.to_builtins(scenario.service),
            service_count=2 if moves_service else 1,
            standby_count=settings.standbys,
            token=secrets.token_hex() if settings.is_encrypted else "",
        )

    def _create_members(self) -> list[list[Node]]:
        if self.scenario.cluster.lightweight_processes:
            return create_lightweight_nodes(self.cluster, self.scenario)
        return [self.cluster.get_members(group) for group in range(self.scenario.max_group_count)]

    def get_nodes(self, groups: Iterable[int]) -> list[Node]:
        return list(dict.fromkeys(node for group in groups for node in self.members[group]))

    def get_all_members(self) -> list[Node]:
        return self.get_nodes(range(self.group_count))

    def find_groups(self, nodes: Collection[Node]) -> list[int]:
        return [group for group, ranks in enumerate(self.members) if any(n in nodes for n in ranks)]

    def find_node(self, address: Address) -> Node:
        return next(
            n for n in self.cluster.nodes if n.address in (address, Address(address.host, 0))
        )

    def get_standby_service(self) -> Node:
        return next(node for node in self.cluster.services if node is not self.service)

    def start(self, *nodes: Node) -> None:
        """Groups that a resize has removed stay stopped."""
        for node in nodes:
            node.environment[NODE_VARIABLE] = node.name
        self.cluster.start(*(node for node in nodes if (node.group or 0) < self.group_count))

    def _get_route(self, client: str, address: Address) -> Address:
        assert self.proxy is not None
        server = self.find_node(address)
        # Behind a proxy that is busy with bulk data, heartbeats would be late.
        if server.role == "service" and not any(
            isinstance(fault, schema.NetworkFault) and "service" in (fault.channels or ["service"])
            for fault in self.scenario.faults
        ):
            return address
        return self.proxy.get_route(client, server.name, address)

    # Health.

    def set_impaired(self, fault_id: int, nodes: Collection[Node]) -> None:
        """Record the nodes that cannot make progress because of a fault."""
        with self._lock:
            self._impaired = (
                {**self._impaired, fault_id: nodes}
                if nodes
                else {key: value for key, value in self._impaired.items() if key != fault_id}
            )

    def _is_healthy(self, node: Node) -> bool:
        return node.is_running and not any(node in nodes for nodes in self._impaired.values())

    def get_healthy_groups(self) -> set[int]:
        members = self.members[: self.group_count]
        return {g for g, nodes in enumerate(members) if all(map(self._is_healthy, nodes))}

    def record_health(self) -> None:
        """Tell the checker that the job must make progress from now on, if it must."""
        has_quorum = len(self.get_healthy_groups()) >= self.min_replicas
        if has_quorum and any(map(self._is_healthy, (self.service, *self.cluster.standbys))):
            self.cluster.record_event("healthy", {})

    # Waiting.

    def fail(self, failure: str) -> None:
        self.failure = self.failure or failure
        self._stopped.set()

    def _poll_status(self) -> None:
        interval = max(STATUS_SECONDS, STATUS_SECONDS_PER_GROUP * self.cluster.group_count)
        while not self._stopped.wait(interval):
            node, status = self.cluster.find_active_service() or (self.service, None)
            if self.cluster.standbys and status and status.term:
                self.service = node
            for name, count in status.counters.items() if status else ():
                self.peak_counters[name] = max(count, self.peak_counters.get(name, 0))
            self.status = status
            if status:
                self._on_status(status)

    def wait_until(
        self,
        condition: Callable[[], ResultT | None],
        description: str,
        timeout: float | None = None,
    ) -> ResultT:
        """Return the first true result of `condition`. Raises ScenarioError."""
        started_at = time.monotonic()
        deadline = min(self._deadline, started_at + timeout) if timeout else self._deadline
        while not (result := condition()):
            if self.cluster.unexpected_exits:
                raise ScenarioError(f"a process failed during the wait for {description}")
            if time.monotonic() > deadline or self._stopped.wait(POLL_SECONDS):
                raise ScenarioError(
                    f"waited {time.monotonic() - started_at:.0f} s for {description}: "
                    + describe_status(self.status)
                )
        return result

    def wait_for_status(
        self, predicate: Callable[[Status], object], description: str, timeout: float | None = None
    ) -> Status:
        """Like `wait_until`, for a status that arrives after this call."""
        checked = self.status

        def check_status() -> Status | None:
            nonlocal checked
            if (status := self.status) is None or status is checked:
                return None
            checked = status
            return status if predicate(status) else None

        return self.wait_until(check_status, description, timeout)

    def sleep_until(self, wake_at: float) -> None:
        self.wait_until(lambda: time.monotonic() >= wake_at, "the scenario's next event")

    def wait_for_steps(self, is_eligible: Callable[[Status], bool], description: str) -> Status:
        """Wait until an epoch whose status `is_eligible` has saved several more steps."""
        first_steps: dict[int, int] = {}

        def has_progressed(status: Status) -> bool:
            if not (has_epoch_saved_step(status) and is_eligible(status)):
                return False
            step = status.saved_step or 0
            return step >= first_steps.setdefault(status.epoch, step) + RECOVERY_STEP_COUNT

        return self.wait_for_status(has_progressed, description)

    def wait_for_recovery(self) -> Status:
        return self.wait_for_steps(
            lambda status: self.get_healthy_groups() <= {*status.groups},
            "saved steps of all healthy groups",
        )
