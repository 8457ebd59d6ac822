"""A loop may end with `break` before `submit_gradients()`."""

import copy

import pytest
import torch
from torch_adapter.test_changes_outside_steps import CHANGES, StatefulProgram
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence import ConfigurationError

pytestmark = pytest.mark.usefixtures("cluster")


def test_next_loop_keeps_the_changes_before_break():
    program = StatefulProgram()
    with program.create_replica(override_hyperparameters=["lr"]) as replica:
        initial_weight = program.model[0].weight.clone()
        for step in replica.iter_steps(3):
            if step.is_warmup:
                program.run_step(step.index, replica.submit_gradients)
                continue
            program.progress["step_count"] += 1
            program.optimizer.param_groups[0]["lr"] /= 2
            program.model[0].requires_grad_(False)
            program.model.offset.add_(1)  # As in a forward pass, which the next loop repeats.
            break
        program.run_loop(3)
    assert (program.progress["step_count"], program.optimizer.param_groups[0]["lr"]) == (1, 0.05)
    assert program.model[0].weight.equal(initial_weight)
    assert not program.model.offset.any()


@pytest.mark.parametrize("subject", [*CHANGES, "buffer"])
def test_next_loop_refuses_a_change_after_break(subject):
    program = StatefulProgram()
    with pytest.raises(ConfigurationError, match=f"change: {subject}"), program.create_replica():
        for _ in program.replica.iter_batches(program.replica.create_loader(range(4)), 3):
            break
        CHANGES.get(subject, lambda _: program.model.offset.add_(1))(program)
        program.run_loop(3)


@pytest.mark.parametrize("is_changed_after_break", [False, True])
def test_closing_undoes_only_buffer_changes_before_break(is_changed_after_break):
    program = StatefulProgram()
    with program.create_replica() as replica:
        for _ in replica.iter_steps(3):
            program.model.offset.fill_(3)
            break
        if is_changed_after_break:
            program.model.offset.fill_(7)
    assert program.model.offset[0] == 7 * is_changed_after_break


@pytest.mark.parametrize("final_step", [2, 3], ids=["ended", "unsubmitted"])
def test_loaded_model_keeps_its_buffers(final_step):
    program = StatefulProgram()
    program.begin_step = lambda _: program.model.offset.add_(1)
    expected = copy.deepcopy(program.model.state_dict())
    with program.create_replica() as replica:
        program.run_loop(2)
        steps = replica.iter_steps(final_step)
        next(steps, None)
        program.model.load_state_dict(expected)
        with replica.use_saved_state():
            torch.testing.assert_close(program.model.state_dict(), expected)
    torch.testing.assert_close(program.model.state_dict(), expected)
