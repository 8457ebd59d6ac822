"""Replaces the machines of stragglers, and verifies that the slowness has left with them.

It may instead follow the batches or the position. A machine that was never faster is therefore
only exchanged with a spare, and is cordoned once that exchange has helped. Ranks that wait for
each other inside a computation may name no machine, or a wrong one. The group's machines are then
exchanged in turn, each with its predecessor, so one spare suffices.
"""

import math
from collections import Counter
from dataclasses import dataclass

from epochfence.pool.cordons import Cordons, lift_cordon, set_cordon
from epochfence.pool.machines import Machine
from epochfence.pool.stragglers import Straggler
from epochfence.pool.table import MachineTable
from epochfence.pool.view import JobView
from epochfence.protocol.pool import Cordon

MIN_SAMPLE_FRACTION = 0.75
"""Of the slow samples, this many must name the ranks of one machine."""
ABSENCE_COST_FACTOR = 1.2
TRIAL_TIMEOUT_SECONDS = 3600.0
FIRST_PAUSE_SECONDS = 1800.0
"""After a replacement has not helped, none follows for this long. The pause then doubles."""


@dataclass(frozen=True, slots=True)
class _Trial:
    machine: Machine
    position: int
    straggler: Straggler
    cordon: Cordon
    launcher_id: str | None
    other_groups: frozenset[int]
    """These groups were stragglers too."""
    started_at: float


class StragglerTrials:
    def __init__(self, table: MachineTable, cordons: Cordons) -> None:
        self._table, self._cordons = table, cordons
        self._trials: list[_Trial] = []
        self._paused_until = {"computation": -math.inf, "link": -math.inf}
        self._pause_seconds = FIRST_PAUSE_SECONDS
        self._excluded: dict[int, set[int]] = {}
        """By slow group, the exchange of these positions' machines has not helped."""

    def _judge_trial(self, trial: _Trial, view: JobView, now: float) -> bool:
        """Return whether the trial has ended."""
        machine, resource = trial.machine, trial.straggler.resource
        group = view.groups.get(trial.straggler.group)
        is_replaced = group and machine.is_settled and group.launcher_id != trial.launcher_id
        if not (group and is_replaced and group.sample_count > trial.straggler.window_length):
            is_expired = now - trial.started_at > TRIAL_TIMEOUT_SECONDS
            machine.is_on_trial &= not is_expired
            return is_expired
        was_on_trial, machine.is_on_trial = machine.is_on_trial, False
        remaining = {each.group for each in view.stragglers if each.resource == resource}
        excluded = self._excluded.pop(trial.straggler.group, set()) | {trial.position}
        if remaining - trial.other_groups:
            reason = "the job is as slow without it"
            if machine.cordon == trial.cordon:
                lift_cordon(self._table, machine, reason)
            else:
                self._table.add_event(machine, f"is a spare: {reason}")
            has_candidate = len(excluded) < machine.report.shape.machines_per_group
            if resource == "computation" and trial.straggler.group in remaining and has_candidate:
                self._excluded[trial.straggler.group] = excluded
            else:
                self._paused_until[resource] = now + self._pause_seconds
                self._pause_seconds *= 2
        elif was_on_trial and machine.cordon is None and machine.position is None:
            set_cordon(self._table, machine, trial.cordon)
        return True

    def _find_machine(self, straggler: Straggler, view: JobView) -> tuple[Machine | None, bool]:
        """Return the likeliest machine that is not excluded, and whether the samples name it."""
        if (shape := self._table.get_shape()) is None:
            return None, False
        counts = Counter(shape.find_position(straggler.group, rank) for rank in straggler.ranks)
        first, excluded = (
            shape.find_position(straggler.group, 0),
            self._excluded.get(straggler.group),
        )
        positions = set(range(first, first + shape.machines_per_group)) - (excluded or set())
        position = max(positions, key=lambda each: (counts[each], each))  # Rank 0 has the vote.
        is_named = counts[position] >= MIN_SAMPLE_FRACTION * len(straggler.ranks) and not excluded
        machine = self._table.find_holders().get(position)
        is_candidate = is_named or straggler.resource == "computation"
        return machine if machine and is_candidate and machine.is_training(view) else None, is_named

    def _replace_machine(
        self, machine: Machine, straggler: Straggler, view: JobView, now: float, *, is_named: bool
    ) -> None:
        table, resource = self._table, straggler.resource
        assert machine.position is not None
        subject = "it" if is_named else "its group"
        cordon = Cordon("straggler", f"{subject} {straggler.describe_slowness()}")
        is_certain = is_named and (resource == "link" or straggler.has_baseline)
        absence_cost = len(machine.report.shape.get_groups(0)) / view.member_count
        is_costly = straggler.lost_fraction > ABSENCE_COST_FACTOR * absence_cost
        obstacle = self._cordons.find_obstacle(machine, view, now)
        if now < self._paused_until[resource]:
            obstacle = "the last replacement did not help"
        elif not (table.has_spare() or (is_certain and is_costly)):
            obstacle = "the pool has no spare"
        elif self._trials and not is_certain:
            obstacle = "another replacement is being measured"
        if obstacle:
            machine.detail = f"{cordon.reason}; not cordoned, since {obstacle}"
            return
        others = frozenset(each.group for each in view.stragglers) - {straggler.group}
        trial = _Trial(
            machine, machine.position, straggler, cordon, machine.report.launcher_id, others, now
        )
        self._trials.append(trial)
        if is_certain:
            self._cordons.request_cordon(machine, cordon, view, now)
        else:
            table.add_event(machine, f"is exchanged with a spare: {cordon.reason}", "replacement")
            table.set_position(machine, None)
            machine.is_on_trial = True

    def review_stragglers(self, view: JobView, now: float) -> None:
        self._trials = [trial for trial in self._trials if not self._judge_trial(trial, view, now)]
        for trial in self._trials:
            # A stalled job needs every machine.
            trial.machine.is_on_trial &= view.is_training
            if trial.machine.is_on_trial:
                trial.machine.detail = f"{trial.cordon.reason}; its replacement is being measured"
        for straggler in view.stragglers if view.is_training else ():
            machine, is_named = self._find_machine(straggler, view)
            if machine and all(each.straggler.group != straggler.group for each in self._trials):
                self._replace_machine(machine, straggler, view, now, is_named=is_named)
