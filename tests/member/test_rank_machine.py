"""The rank machine drops the completions of superseded requests."""

import pytest

from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import Schedule, StepValue
from epochfence.rank import effects as work
from epochfence.rank.machine import RankMachine

SAVED = StepValue(1, ("state 1",), ("update 1",))
ADOPTED = StepValue(2, ("state 2",), ("update 2",))


def run_machine(*inputs):
    """Return the effects of the last input."""
    machine = RankMachine(0)
    machine.handle_command(ranks.EnterEpoch("job", 1, {}, Schedule(contributors=(0,)), SAVED))
    for item in inputs:
        machine.take_effects()
        is_completion = isinstance(item, work.Completion)
        (machine.handle_completion if is_completion else machine.handle_command)(item)
    return machine.take_effects()


def test_superseded_fetch_does_not_replace_the_current_update():
    inputs = [
        ranks.FetchUpdate(1, ADOPTED, {}),
        ranks.FetchUpdate(2, ADOPTED, {}),
        work.UpdateObtained(2, "current"),
        work.UpdateObtained(1, "superseded"),
    ]
    assert run_machine(*inputs) == []
    (effect,) = run_machine(*inputs, ranks.Apply(3, 2, None))
    assert effect.update == "current"


def test_position_after_an_exclusion_waits_for_the_undone_step_to_be_written():
    inputs = [
        ranks.FetchUpdate(1, ADOPTED, {}),
        work.UpdateObtained(1, "update"),
        ranks.Apply(2, 2, None),
        ranks.Rollback(3, waits_for_background=True),
        work.StateHashed(2, "state 2"),
        work.StateRestored(3, 1, "state 1", False),
    ]
    assert run_machine(*inputs) == []
    effects = run_machine(*inputs, work.UpdateStored(2, "update 2", 1, 0.0))
    assert effects == [work.SendReply(ranks.RankPosition(1, "state 1", 3))]


@pytest.mark.parametrize("ends_epoch", [False, True])
def test_rows_of_an_ended_attempt_are_not_reduced(ends_epoch):
    def enter_epoch(epoch):
        schedule = Schedule(contributors=(0,))
        return ranks.EnterEpoch("job", epoch, {}, schedule, SAVED, gradient_layout="layout")

    reduce = ranks.Reduce(request_id=5, epoch=2, step=2, attempt=0, is_contributor=False)
    inputs, selected = (
        [enter_epoch(2), work.LayoutObtained(2), reduce],
        work.RowsSelected(5, "rows"),
    )
    assert run_machine(*inputs, selected) == [work.ReduceRows("rows")]
    assert not run_machine(
        *inputs, enter_epoch(3) if ends_epoch else ranks.CancelReduce(), selected
    )


def test_late_verification_does_not_release_the_gradient_of_the_next_computation():
    inputs = [
        ranks.Compute(1, step=2, batch_index=0),
        work.GradientStarted(1, "first"),
        work.GradientStored(1, True, 0.0, "layout"),
        ranks.Compute(2, step=2, batch_index=1),
        work.GradientStarted(2, "second"),
        work.GradientStored(2, True, 0.0, "layout"),
        work.VerificationEnded(1, is_intact=True),
    ]
    assert work.ReleaseGradient("second") not in run_machine(*inputs)
    assert work.ReleaseGradient("second") in run_machine(*inputs, work.VerificationEnded(2, True))
