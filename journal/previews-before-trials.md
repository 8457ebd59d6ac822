# A `break` in a trial saved a wrong step or dropped it

**Found by.** Model testers, in the [first](break-in-predicted-trial-dropped-step.md) [three](break-saved-trial-metrics.md) [fixes](break-saved-previous-model.md) of this area. All were regressions from 0.6.0.

**Symptoms.** With an undeclared statistic, a `break` saved a trial's gradient or metric, dropped its step with exit code 0, or left a copy of `parameters()` one step old.

**Cause.** A refusal before the update needs two computations before the update, and each needs the program's loop body. So the program runs the code after one `submit_gradients` that has applied nothing, and may leave there. No order hides that. A `break` must therefore find a result with the process's own attributes, or fail.

**Fix.**

- A *preview* precedes a predicted trial: a warm-up with the process's own attributes, whose changes are undone. A `break` submits its results, which are the step's. The comparison of metrics and their NaN are deleted.
- Where no preview can be submitted, closing the Replica raises an error instead of logging a warning. A later loop computes the step, and withdraws the error. DiLoCo was never affected: its `break` precedes the submission, and undoes the outer step in any case.

**The function mode.** In 83a2f667, a `TorchFunctionMode` saw each eager operation on a parameter's memory until the next computation, which counted as a read of the state. Its first draft was above every `DeviceContext`, and `with torch.device(...)` then popped it instead of its own.
A model tester found that Dynamo cannot trace `Tensor.unflatten` under the mode, so a `fullgraph=True` metric crashed at every restart. The mode also refused a `break` after a log of a weight norm, which it cannot tell from a copy.
Dynamo traces each mode on the stack, and the package does not see the program enter compiled code, so neither has a fix. 02703f65 deleted the mode, which made a copy of `parameters()` before a `break` silently one step old again.
That is the worse bug, and `derived_attributes=` ends both new ones, so the mode is restored unchanged. `test_log_before_a_break_saves_its_step` has the tester's two programs as expected failures.

**Open.** Those two, the refused `break`s, and the code after an unpredicted trial's first submission, which sees the previous step.
A second attempt gave every isolated read a trial. It refused the counter with a threshold, but also the correct program that logs periodically and saves before its `break`, so it was reverted.

**Tests.** `test_break_saves_the_metric_of_its_step` and the tests after it in `tests/torch_adapter/test_attribute_trials.py`.
