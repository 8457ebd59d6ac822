"""Runs a service or a worker with one safety rule patched out.

Usage: python defective_process.py DEFECT (serve OPTIONS... | worker)
"""

import runpy
import sys
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from epochfence.group import steps as group_steps
from epochfence.group.heal import HealDriver
from epochfence.protocol.rank_messages import RankPosition
from epochfence.quorum.epochs import boundary, removal, scheduling
from epochfence.quorum.replication import transfers
from epochfence.quorum.state import Counter, Group, JobState
from epochfence.quorum.steps import commit
from epochfence.rank.state_worker import StateWorker
from epochfence.state.gradients import GradientBuffer
from epochfence.state.shard import Shard


def wrap_function(owner: object, name: str, wrapper: Callable[..., Any]) -> None:
    """`wrapper` gets the original function and its arguments."""
    original = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **keywords: wrapper(original, *arguments, **keywords))


def commit_without_all_acknowledgements() -> None:
    def commit_early(original: Any, state: JobState) -> None:
        results = state.attempt.tally.results
        if state.saved_step >= 3 and results and len(state.get_members()) == 3:
            commit._commit_step(state, next(iter(results)))
        else:
            original(state)

    def drop_acknowledgement(original: Any, driver: group_steps.StepDriver, *result: Any) -> None:
        """A late acknowledgement would leave no trace, since the checker compares no clocks."""
        if driver.step <= 3 or driver._context.group != 2:
            original(driver, *result)

    wrap_function(commit, "try_commit", commit_early)
    wrap_function(group_steps.StepDriver, "_acknowledge_step", drop_acknowledgement)


def skip_rollback() -> None:
    """The service retries step 3 once, and the members keep what they had applied."""

    def retry_once(original: Any, state: JobState, value: Any) -> None:
        if value.step == 3 and state.attempt.number == 0:
            commit.start_attempt(state, 1)
        else:
            original(state, value)

    wrap_function(commit, "_commit_step", retry_once)
    wrap_function(Shard, "restore_state", lambda original, shard: True)


def double_gradient() -> None:
    def store_doubled(original: Any, buffer: GradientBuffer, gradients: Any, *rest: Any) -> Any:
        return original(buffer, {name: 2 * array for name, array in gradients.items()}, *rest)

    wrap_function(GradientBuffer, "store_gradients", store_doubled)


def admit_without_checksum_match() -> None:
    """The leader reports the newest saved step as its position, and starts no heal."""

    def claim_target(original: Any, driver: HealDriver) -> None:
        target = driver._newest_target
        if target and target.step and driver._positions:
            driver._positions[0] = RankPosition(target.step, target.checksums[0])
            driver._is_started = True
        original(driver)

    def accept_own_checksum(original: Any, worker: StateWorker, step: int, _: str) -> None:
        original(worker, step, worker._shard.position[1])

    wrap_function(HealDriver, "advance", claim_target)
    wrap_function(StateWorker, "save_healed_state", accept_own_checksum)


def skip_batch() -> None:
    def plan_with_gap(original: Any, *arguments: Any, **keywords: Any) -> Any:
        schedule = original(*arguments, **keywords)
        return replace(schedule, next_index=schedule.next_index + 1)

    wrap_function(scheduling, "plan_schedule", plan_with_gap)


def drop_rejected_batch() -> None:
    """Group 2 rejects its gradient of step 5, and the revised schedule lacks that batch."""

    def reject_once(original: Any, driver: group_steps.StepDriver) -> bool:
        return (driver._context.group, driver.step, driver.attempt) == (2, 5, 0) or original(driver)

    def plan_without_batch(original: Any, previous: Any, *arguments: Any, **keywords: Any) -> Any:
        schedule = original(
            replace(previous, quarantined=previous.suspects), *arguments, **keywords
        )
        return replace(schedule, quarantined=())

    wrap_function(group_steps.StepDriver, "_is_gradient_rejected", reject_once)
    wrap_function(scheduling, "plan_schedule", plan_without_batch)


def start_epoch_with_open_transfer() -> None:
    def forget_transfer(original: Any, state: JobState, group: Group) -> None:
        group.heal.take_transfer()

    wrap_function(transfers, "complete_transfer", forget_transfer)


def rebuild_epoch_for_transfer() -> None:
    def open_and_rebuild(original: Any, state: JobState, *arguments: Any) -> None:
        if state.saved_step > 0 and not state.counters[Counter.TRANSFERS_ABORTED] % 2:
            removal.require_epoch_change(state, "a transfer opened")
        original(state, *arguments)

    wrap_function(transfers, "_open_transfer", open_and_rebuild)


def change_inputs_without_a_declaration() -> None:
    def commit_and_change(original: Any, state: JobState, *arguments: Any) -> None:
        original(state, *arguments)
        if state.saved_step == 3:
            state.history.configure_job(replace(state.job, inputs={"undeclared": "1"}))
            removal.require_epoch_change(state, "the job's inputs changed")

    wrap_function(commit, "_commit_step", commit_and_change)


def change_shares_in_every_step() -> None:
    def alternate_shares(original: Any, state: JobState) -> dict[int, int] | None:
        if state.epoch is None or not 3 <= state.saved_step <= 9:
            return None
        shares = dict.fromkeys(state.schedule.contributors, state.saved_step)
        return None if state.epoch.schedule.first_step > state.saved_step else shares

    for module in (boundary, scheduling):
        wrap_function(module, "find_better_shares", alternate_shares)


def skip_stripes() -> None:
    wrap_function(group_steps, "find_step_stripe", lambda original, epoch, group, step: None)


if __name__ == "__main__":
    globals()[sys.argv.pop(1)]()
    is_worker = sys.argv[1] == "worker"
    runpy.run_module(
        "epochfence.testing.chaos.worker" if is_worker else "epochfence", None, "__main__"
    )
