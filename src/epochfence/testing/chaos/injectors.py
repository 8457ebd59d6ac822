"""Starts each kind of fault, and returns the means to verify and to end it."""

import random
import shutil
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import cast

from epochfence.protocol.service_messages import CommandResult, Drain, Recover, ToService
from epochfence.testing.chaos import disks, operations
from epochfence.testing.chaos import fault_schema as schema
from epochfence.testing.chaos.control import REPLACED_VARIABLE
from epochfence.testing.chaos.proxy import Rule
from epochfence.testing.chaos.testbed import ScenarioError, Testbed
from epochfence.testing.cluster import Node
from epochfence.transport.client import send_command

COMMAND_TIMEOUT_SECONDS = 60.0
INCOMPLETE_STEP_REASON = "may have been saved, but the epoch's groups lack parts of its update"
_IMPAIRING_KINDS = (
    schema.Pause, schema.Terminate, schema.Drain, schema.Hang, schema.HoldGil,
    schema.NonFiniteGradient, schema.FullDisk, schema.BrokenDisk, schema.Partition,
    schema.HoldTraffic,
)  # fmt: skip


@dataclass(frozen=True)
class Injection:
    has_effect: Callable[[], bool] = lambda: True
    """Polled until it is true, for a limited time. May raise ScenarioError."""
    end: Callable[[], object] = lambda: None


def is_impairing(fault: schema.Fault) -> bool:
    """Return whether the targets of `fault` count as unhealthy even while they run."""
    return isinstance(fault, _IMPAIRING_KINDS)


@dataclass(frozen=True)
class Injector:
    """One occurrence of a fault, on resolved targets."""

    testbed: Testbed
    fault_id: int
    nodes: list[Node]
    generator: random.Random

    def inject_fault(self, fault: schema.AnyFault) -> Injection:
        testbed, cluster, nodes = self.testbed, self.testbed.cluster, self.nodes
        if isinstance(fault, schema.Start | schema.CorruptDisk | schema.CopyDisk):
            if isinstance(fault, schema.Start) and all(node.is_running for node in nodes):
                raise ScenarioError("every target is already running")
        elif stopped := [node.name for node in nodes if not node.is_running]:
            raise ScenarioError(f"{', '.join(stopped)} is not running")
        match fault:
            case schema.Kill():
                return self._kill_nodes(fault)
            case schema.Start():
                testbed.start(*nodes)
            case schema.Pause():
                cluster.pause(*nodes)
                return Injection(end=lambda: cluster.resume(*nodes))
            case schema.Terminate():
                cluster.terminate(*nodes)
                return self._expect_departure()
            case schema.Drain():
                groups = testbed.find_groups(nodes)
                commands: list[ToService] = [Drain(group, fault.force) for group in groups]
                return self._expect_departure(self._send_commands(commands))
            case schema.ForceRecovery():
                return Injection(self._force_recovery(fault))
            case schema.Resize():
                return Injection(operations.start_resize(testbed, fault))
            case schema.Rollback():
                return Injection(operations.start_rollback(testbed, fault))
            case schema.CopyDisk():
                self._copy_disks()
            case schema.CorruptDisk():
                for node in nodes:
                    self._change_disk(node, "corrupt")
            case schema.Duplicate():
                return self._start_duplicates(fault)
            case schema.SecondService():
                return self._start_second_service()
            case schema.NetworkFault():
                return self._add_network_rule(fault)
            case _:
                return self._add_agent_fault(fault)
        return Injection()

    # Processes.

    def _kill_nodes(self, fault: schema.Kill) -> Injection:
        testbed = self.testbed
        testbed.cluster.kill(*self.nodes)

        def restart_nodes() -> None:
            nodes = list(self.nodes)
            for node in nodes:
                loses_writes = isinstance(fault, schema.PowerLoss)
                undo_directory = testbed.undo_directory / node.name
                testbed.reverted_file_count += disks.end_undo_logs(
                    undo_directory, self.generator if loses_writes else None
                )
                if node.role == "service":
                    self._change_disk(node, fault.service_disk)
                elif fault.disk_groups is None or node.group in fault.disk_groups:
                    self._change_disk(node, fault.disk)
            if fault.moves_service:
                nodes.remove(testbed.service)
                testbed.service = testbed.get_standby_service()
                nodes.append(testbed.service)
            self.generator.shuffle(nodes)
            testbed.start(*nodes)

        return Injection(end=restart_nodes)

    def _expect_departure(self, is_answered: Callable[[], bool] = lambda: True) -> Injection:
        """Every rank of the targeted groups must exit with code 0. They restart at the end."""
        testbed = self.testbed
        leaving = {*self.nodes, *testbed.get_nodes(testbed.find_groups(self.nodes))}
        for node in leaving:
            node.is_exit_expected = True

        def have_exited() -> bool:
            if not is_answered() or any(node.is_running for node in leaving):
                return False
            for node in leaving:
                if node.exit_code:
                    raise ScenarioError(f"{node.name} exited with code {node.exit_code}, not 0")
            return True

        return Injection(have_exited, lambda: testbed.start(*leaving))

    def _send_commands(self, commands: list[ToService]) -> Callable[[], bool]:
        """Return a function that tells whether all `commands` have succeeded."""
        address, token = self.testbed.service.address, self.testbed.cluster.token
        pool = ThreadPoolExecutor(len(commands))
        answers = [
            pool.submit(send_command, [address], token, command, COMMAND_TIMEOUT_SECONDS)
            for command in commands
        ]
        pool.shutdown(wait=False)

        def have_succeeded() -> bool:
            if not all(answer.done() for answer in answers):
                return False
            for result in (cast(CommandResult, answer.result()) for answer in answers):
                if not result.is_successful:
                    raise ScenarioError(f"the service refused the command: {result.text}")
            return True

        return have_succeeded

    def _force_recovery(self, fault: schema.ForceRecovery) -> Callable[[], bool]:
        """With `drops_incomplete_step`, a stall for a partly written update gets one more force."""
        commands = [self._send_commands([Recover(force=True)])]

        def has_resumed() -> bool:
            status = self.testbed.cluster.get_service_status(self.testbed.service)
            if not commands[-1]() or status is None:
                return False
            if len(commands) == 1 and INCOMPLETE_STEP_REASON in (status.stall_reason or ""):
                commands.append(self._send_commands([Recover(force=True)]))
            return status.counters["commits"] > 0

        return has_resumed if fault.drops_incomplete_step else commands[0]

    def _start_duplicates(self, fault: schema.Duplicate) -> Injection:
        duplicates = []
        for node in self.nodes:
            assert node.group is not None and node.rank is not None
            suffix = f"-duplicate-{self.fault_id}"
            duplicate = self.testbed.cluster.create_member(node.group, node.rank, suffix=suffix)
            if fault.shares_disk:
                key = "EPOCHFENCE_DATA_DIR"
                duplicate.environment[key] = node.environment[key]
            self.testbed.start(duplicate)
            duplicate.is_exit_expected = True
            duplicates.append(duplicate)

        def are_refused() -> bool:
            if any(node.is_running for node in duplicates):
                return False
            for node in duplicates:
                if "error: " not in node.read_log() or "Traceback" in node.read_log():
                    raise ScenarioError(f"{node.name} exited without a refusal")
            return True

        return Injection(are_refused)

    def _start_second_service(self) -> Injection:
        testbed = self.testbed
        cluster, second = testbed.cluster, testbed.get_standby_service()
        cluster.kill(second)  # It is a standby if an earlier fault has fenced it.
        testbed.start(second)

        def is_one_fenced() -> bool:
            statuses = {
                node: cluster.get_service_status(node) for node in (testbed.service, second)
            }
            active = [node for node, s in statuses.items() if not s or s.stall_kind != "standby"]
            if len(active) == 1:
                (testbed.service,) = active
            return len(active) == 1

        return Injection(is_one_fenced)

    # Disks.

    def _copy_disks(self) -> None:
        cluster = self.testbed.cluster
        for node in self.nodes:
            backup = self.testbed.backup_directory / node.name
            shutil.rmtree(backup, ignore_errors=True)
            cluster.pause(node)
            try:
                shutil.copytree(node.data_directory, backup)
            finally:
                cluster.resume(node)

    def _change_disk(self, node: Node, state: schema.DiskState) -> None:
        if state in ("empty", "old"):
            self.testbed.cluster.wipe(node)
        if state == "empty":
            node.environment[REPLACED_VARIABLE] = "1"
        elif state == "old":
            if not (backup := self.testbed.backup_directory / node.name).exists():
                raise ScenarioError(f"no copy_disk fault has targeted {node.name}")
            shutil.copytree(backup, node.data_directory)
        elif state in ("corrupt", "truncated"):
            damage_files = disks.corrupt_files if state == "corrupt" else disks.truncate_files
            if not damage_files(node.data_directory, self.generator):
                raise ScenarioError(f"{node.data_directory} has no files")

    # Agents and the proxy.

    def _add_agent_fault(self, fault: schema.AnyAgentFault) -> Injection:
        testbed, control = self.testbed, self.testbed.control
        # A service that cannot write its log exits, and a supervisor restarts it.
        fails_writes = isinstance(fault, schema.FullDisk | schema.BrokenDisk)
        exiting = [node for node in self.nodes if fails_writes and node.role == "service"]
        for node in exiting:
            node.is_exit_expected = True
        control.add_fault(self.fault_id, fault, {node.name for node in self.nodes})

        def has_effect() -> bool:
            # One rank's fault may keep the other ranks of its group from reaching theirs.
            applied = {n.group for n in self.nodes if (n.name, self.fault_id) in control.applied}
            have_exited = not any(node.is_running for node in exiting)
            return have_exited and applied == {node.group for node in self.nodes}

        def remove_fault() -> None:
            control.remove_fault(self.fault_id)
            testbed.start(*exiting)

        return Injection(has_effect, remove_fault)

    def _find_peers(self, fault: schema.NetworkFault) -> Collection[Node]:
        testbed = self.testbed
        if fault.peers == "service":
            return testbed.cluster.services
        if fault.peers == "members":
            return testbed.get_all_members()
        if fault.peers is not None:
            return testbed.get_nodes(schema.list_groups(fault.peers))
        # The targets of a partition are one side of it.
        is_partition = isinstance(fault, schema.Partition)
        return [n for n in testbed.cluster.nodes if not (is_partition and n in self.nodes)]

    def _add_network_rule(self, fault: schema.NetworkFault) -> Injection:
        proxy = self.testbed.proxy
        assert proxy is not None
        peers = {node.name for node in self._find_peers(fault)}
        rule = Rule(fault, {node.name for node in self.nodes}, peers)
        proxy.add_rule(rule)
        return Injection(lambda: rule.is_applied, lambda: proxy.remove_rule(rule))
