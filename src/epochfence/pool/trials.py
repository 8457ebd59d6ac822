"""Replaces the machines of stragglers, and verifies that the slowness has left with them.

It may instead follow the batches or the position. A machine that was never faster is therefore
only exchanged with a spare, and is cordoned once that exchange has helped.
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
        if remaining - trial.other_groups:
            reason = "the job is as slow without it"
            if machine.cordon == trial.cordon:
                lift_cordon(self._table, machine, reason)
            else:
                self._table.add_event(machine, f"is a spare: {reason}")
            self._paused_until[resource] = now + self._pause_seconds
            self._pause_seconds *= 2
        elif was_on_trial and machine.cordon is None and machine.position is None:
            set_cordon(self._table, machine, trial.cordon)
        return True

    def _find_machine(self, straggler: Straggler, view: JobView) -> Machine | None:
        """Ranks that wait for each other inside a computation are slow in a random order."""
        if (shape := self._table.get_shape()) is None:
            return None
        counts = Counter(shape.find_position(straggler.group, rank) for rank in straggler.ranks)
        position, count = counts.most_common(1)[0]
        machine = self._table.find_holders().get(position)
        is_named = count >= MIN_SAMPLE_FRACTION * len(straggler.ranks)
        return machine if machine and is_named and machine.is_training(view) else None

    def _replace_machine(
        self, machine: Machine, straggler: Straggler, view: JobView, now: float
    ) -> None:
        table, resource = self._table, straggler.resource
        cordon = Cordon("straggler", f"it {straggler.describe_slowness()}")
        is_certain = resource == "link" or straggler.has_baseline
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
        trial = _Trial(machine, straggler, cordon, machine.report.launcher_id, others, now)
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
            if machine := self._find_machine(straggler, view):
                self._replace_machine(machine, straggler, view, now)
