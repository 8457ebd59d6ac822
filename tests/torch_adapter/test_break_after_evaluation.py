"""A plain loop saves its model and breaks soon after an evaluation has assigned a tensor."""

from jobs.known_issues import BrokenPromiseError, parametrize_trigger
from torch_adapter.test_attribute_trials import (
    EvaluationCache,
    assert_plain_result,
    copy_saved_model,
    open_replica,
)

from epochfence.errors import ConfigurationError


@parametrize_trigger("derived", ["model.grid", "model.shape"], [], "an early trial delays step 3")
def test_break_in_the_step_after_the_first_evaluation(tmp_path, derived):
    program = EvaluationCache()
    try:
        with open_replica(tmp_path, program, derived_attributes=derived) as program.replica:
            for step in program.replica.iter_steps(6):
                program.run_step(step.index, program.replica.submit_gradients)
                if step.index == 3:
                    actual = copy_saved_model(program.replica, program.model)
                    break
    except ConfigurationError as error:
        assert "step 3 is not saved" in str(error) and "derived_attributes=" in str(error)
        raise BrokenPromiseError(error) from error
    assert_plain_result(actual, EvaluationCache, 3)
