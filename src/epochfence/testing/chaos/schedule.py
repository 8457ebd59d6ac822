"""Runs one `[[faults]]` table: waits for its triggers, picks its targets, injects and ends it."""

import itertools
import random
import re
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from epochfence.errors import EpochfenceError
from epochfence.protocol.records import Address
from epochfence.protocol.status import Status
from epochfence.testing.chaos import fault_schema as schema
from epochfence.testing.chaos.control import Breakpoint, BreakpointHit
from epochfence.testing.chaos.injectors import Injection, Injector, is_impairing
from epochfence.testing.chaos.testbed import ScenarioError, Testbed
from epochfence.testing.cluster import Node

EFFECT_TIMEOUT_SECONDS = 60.0
MAX_NAMED_TARGET_COUNT = 4
_fault_ids = itertools.count()


class FaultThread(threading.Thread):
    """Starts waiting for its triggers once the previous fault is injected."""

    def __init__(
        self, testbed: Testbed, threads: list["FaultThread"], notify: Callable[[str], None]
    ) -> None:
        super().__init__(daemon=True)
        """`threads` has the earlier faults' threads. The caller appends this and the later ones."""
        self._testbed, self._threads, self._notify = testbed, threads, notify
        self._earlier = earlier = list(threads)
        self._fault = testbed.scenario.faults[len(earlier)]
        self._label = f"faults[{len(earlier)}] ({self._fault.kind})"
        self._generator = random.Random(f"{testbed.scenario.seed}/{len(earlier)}")
        self._permanent: list[Injection] = []
        self.nodes: list[Node] = []
        """The targets of the latest injection."""
        self.learner_groups: list[int] = []
        """The groups of the process that last reached `copy_fraction`."""
        self.is_finished = False

    def run(self) -> None:
        try:
            injected_at = -self._fault.period
            for _ in range(self._fault.repeat):
                self._wait_for_triggers(injected_at + self._fault.period)
                injected_at = self._run_occurrence()
            self.is_finished = True
        except (EpochfenceError, OSError) as error:
            self._testbed.fail(f"{self._label}: {error}")
        except Exception as error:
            self._testbed.fail(f"{self._label}: {error!r}")
            raise

    def verify_permanent_effects(self) -> None:
        if not all(injection.has_effect() for injection in self._permanent):
            raise ScenarioError(f"{self._label} had no effect")

    # Triggers.

    def _wait_for_triggers(self, earliest_time: float) -> None:
        testbed, fault, earlier = self._testbed, self._fault, self._earlier
        testbed.wait_until(lambda: all(thread.nodes for thread in earlier), "the earlier faults")
        if fault.after in ("end", "progress", "recovery"):
            testbed.wait_until(
                lambda: all(thread.is_finished for thread in earlier), "the earlier faults to end"
            )
        if fault.after == "recovery":
            testbed.wait_for_recovery()
        elif fault.after == "progress":
            testbed.wait_for_steps(lambda _: True, "saved steps")
        elif fault.after == "transfer":
            testbed.wait_for_status(
                lambda status: any(
                    transfer.progress.verified_bytes for transfer in status.transfers
                ),
                "a transfer that copies",
            )
        if fault.at_step:
            testbed.wait_for_status(
                lambda status: (status.saved_step or 0) >= fault.at_step, f"step {fault.at_step}"
            )
        ready_at = max(time.monotonic(), earliest_time, testbed.started_at + fault.at_seconds)
        testbed.sleep_until(ready_at + fault.delay + self._generator.uniform(0, fault.jitter))

    @contextmanager
    def _stop_at_breakpoint(
        self, fault_id: int, position: schema.Phase | float, nodes: list[Node]
    ) -> Iterator[BreakpointHit]:
        control = self._testbed.control
        point = Breakpoint(position, {node.name for node in nodes})
        control.add_breakpoint(fault_id, point)
        try:
            name = "phase" if isinstance(position, str) else "copy_fraction"
            yield self._testbed.wait_until(lambda: point.hit, f"{name}={position!r}")
        finally:
            control.remove_breakpoint(fault_id)

    @contextmanager
    def _select_targets_at_trigger(self, fault_id: int) -> Iterator[list[Node]]:
        """Yield the targets, while the member that has reached the phase or fraction waits."""
        fault, members = self._fault, self._testbed.get_all_members()
        if fault.waits_for_copy:
            fraction = fault.copy_fraction or 0.0
            observed = self._get_previous_learner_nodes(fraction) or members
            with self._stop_at_breakpoint(fault_id, fraction, observed) as hit:
                hit_nodes = [node for node in observed if node.name == hit.node]
                self.learner_groups = self._testbed.find_groups(hit_nodes)
                yield self._select_targets(hit)
        elif fault.phase:
            nodes = self._select_targets(None)
            observed = [node for node in nodes if node.role == "member"] or members
            with self._stop_at_breakpoint(fault_id, fault.phase, observed):
                yield nodes
        else:
            yield self._select_targets(None)

    def _get_previous_learner_nodes(self, fraction: float) -> list[Node]:
        """Return the previous fault's learner if `fraction` is a later point of the same copy.

        A group that the previous fault has restarted could otherwise reach `fraction` first.
        """
        fault = self._fault
        is_delayed = fault.at_step or fault.at_seconds or fault.delay or fault.jitter
        if not self._earlier or fault.after != "injection" or is_delayed or fault.repeat > 1:
            return []
        previous = self._earlier[-1]
        if previous._fault.is_permanent or fraction <= (previous._fault.copy_fraction or 0.0):
            return []
        return self._testbed.get_nodes(previous.learner_groups)

    # Targets.

    def _select_targets(self, hit: BreakpointHit | None) -> list[Node]:
        testbed, fault = self._testbed, self._fault
        if fault.target == "previous":
            return self._earlier[-1].nodes
        if fault.target == "service":
            return [testbed.service]
        nodes = testbed.get_nodes(self._select_groups(hit))
        nodes = [node for node in nodes if fault.rank in (None, node.rank)]
        return [testbed.service, *nodes] if fault.target == "everything" else nodes

    def _select_groups(self, hit: BreakpointHit | None) -> list[int]:
        testbed, fault = self._testbed, self._fault
        if fault.target in ("members", "everything"):
            return testbed.find_groups([n for n in testbed.get_all_members() if n.is_running])
        if not isinstance(fault.target, str):
            return list(schema.list_groups(fault.target))
        joiners, sources = [], []
        if hit and hit.source_host:
            joiners = self.learner_groups
            sources = testbed.find_groups([testbed.find_node(Address(hit.source_host, 0))])
        if fault.target in ("joiner", "source"):
            return joiners if fault.target == "joiner" else sources
        excluded = {*joiners, *sources} if fault.target == "bystander" else set()

        def list_candidates() -> list[int] | None:
            details = testbed.status.group_details if testbed.status else ()
            in_epoch = {entry.group for entry in details if entry.state in ("training", "spare")}
            groups = sorted((testbed.get_healthy_groups() & in_epoch) - excluded)
            return groups if len(groups) >= fault.count else None

        description = f"count={fault.count} healthy groups in the epoch"
        candidates = testbed.wait_until(list_candidates, description, EFFECT_TIMEOUT_SECONDS)
        return self._generator.sample(candidates, fault.count)

    # One occurrence.

    def _run_occurrence(self) -> float:
        """Return the time of the injection."""
        testbed, fault, fault_id = self._testbed, self._fault, next(_fault_ids)
        with self._select_targets_at_trigger(fault_id) as nodes:
            injected_at, names = time.monotonic(), [node.name for node in nodes]
            body = {
                "name": fault.kind,
                "targets": names,
                "id": fault_id,
                "is_final": fault.is_final,
            }
            testbed.cluster.record_event("fault", body)
            if is_impairing(fault):
                testbed.set_impaired(fault_id, nodes)
            injection = Injector(testbed, fault_id, nodes, self._generator).inject_fault(fault)
        self.nodes = nodes
        targets = (
            ", ".join(names) if len(names) <= MAX_NAMED_TARGET_COUNT else f"{len(names)} nodes"
        )
        role = f" ({fault.target})" if fault.target in schema.HEAL_ROLES else ""
        self._notify(f"{fault.kind}: {targets}{role}")
        if not fault.is_final:
            testbed.record_health()
        if fault.is_permanent:
            self._permanent.append(injection)
            self._verify_stall()
            return injected_at
        testbed.wait_until(injection.has_effect, "the fault's effect", EFFECT_TIMEOUT_SECONDS)
        if fault.outlasts_later_faults:
            self._wait_for_later_faults()
        ends_at = time.monotonic() + fault.duration
        if not fault.is_final:
            self._verify_stall()
        testbed.sleep_until(ends_at)
        injection.end()
        testbed.set_impaired(fault_id, ())
        testbed.cluster.record_event("fault_end", body)
        if fault.duration:
            self._notify(f"end of {fault.kind}: {targets}")
        if fault.is_final:
            self._verify_stall()
        else:
            testbed.record_health()
        return injected_at

    def _wait_for_later_faults(self) -> None:
        start = len(self._earlier) + 1
        later_count = len(self._testbed.scenario.faults) - start
        self._testbed.wait_until(
            lambda: sum(thread.is_finished for thread in self._threads[start:]) == later_count,
            "the later faults to end",
        )
        self._testbed.wait_for_steps(lambda _: True, "saved steps")

    def _verify_stall(self) -> None:
        fault = self._fault

        def has_stall(status: Status) -> bool:
            is_named = re.search(fault.stall_reason, status.stall_reason or "")
            return status.stall_kind == fault.stall_kind and bool(is_named)

        if fault.stall_kind:
            description = f"stall_kind={fault.stall_kind!r}, stall_reason={fault.stall_reason!r}"
            status = self._testbed.wait_for_status(has_stall, description, EFFECT_TIMEOUT_SECONDS)
            self._notify(f"stalled: {status.stall_reason}")
