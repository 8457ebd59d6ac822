# A `break` in a trial saved a wrong step or dropped it

**Found by.** Model testers, in the [first](break-in-predicted-trial-dropped-step.md) [three](break-saved-trial-metrics.md) [fixes](break-saved-previous-model.md) of this area. All were regressions from 0.6.0.

**Symptoms.** With an undeclared statistic, a `break` saved a trial's gradient or metric, dropped its step with exit code 0, or left a copy of `parameters()` one step old.

**Cause.** A refusal before the update needs two computations before the update, and each needs the program's loop body. So the program runs the code after one `submit_gradients` that has applied nothing, and may leave there. No order hides that. A `break` must therefore find a result with the process's own attributes, or fail.

**Fix.**

- A *preview* precedes a predicted trial: a warm-up with the process's own attributes, whose changes are undone. A `break` submits its results, which are the step's. The comparison of metrics and their NaN are deleted.
- Where no preview can be submitted, closing the Replica raises an error instead of logging a warning. A later loop computes the step, and withdraws the error. DiLoCo was never affected: its `break` precedes the submission, and undoes the outer step in any case.

**A reverted part.** In 83a2f667, a `TorchFunctionMode` saw each eager operation on a parameter's memory until the next computation, which counted as a read of the state. Its first draft was above every `DeviceContext`, and `with torch.device(...)` then popped it instead of its own.
A model tester found that Dynamo cannot trace `Tensor.unflatten` under the mode, so a `fullgraph=True` metric crashed at every restart. The mode also refused a `break` after a log of a weight norm, which it cannot tell from a copy.
Dynamo traces each mode on the stack, and the package does not see the program enter compiled code, so the mode was deleted. The price is that a copy of `parameters()` before a `break` is again one step old, without a warning. The job's own steps are correct.
`test_parameters_before_a_break_are_current_or_refused` is the expected failure, and `test_log_before_a_break_saves_its_step` has the tester's two programs.

| Rejected option, by analysis only | Reason |
|---|---|
| Refuse every `break` in a trial, and delete the substitution. | The plainest correct program, a running mean with `if step.index >= 20: break`, would fail. |
| Delete the predictions, so that the step is always first. | Every guarded log would appear twice, the last time with reset statistics, and every save before a `break` would be refused. |
| The trial's `step.index` becomes N - 1 after its submission. | `losses[step.index] = loss` would silently overwrite the previous entry, and a copied index would still leave. |
| Submit at once, and test afterwards. | It saves the first wrong step of a counter with a threshold, which is refused today. |
| Apply a held update at the first read of a parameter. | One rank may read alone, and any tensor operation could raise `StepRefusedError`. |

**Cost.** A step with a predicted trial is computed three times instead of twice, in groups of one rank. Previews pause while trials read `is_warmup` before their submission, since none could be submitted.
These are milliseconds per step in three alternating runs of 61 steps, with 8 linear layers of width 256, one group, and 3 cores of a shared machine. All 18 runs ended with the same sum of weights.

| Program | 0.6.0 | Before | After |
|---|---|---|---|
| No statistic | 38.2, 43.4, 39.3 | 42.9, 40.1, 37.6 | 42.0, 42.5, 39.6 |
| An undeclared running mean | 37.9, 44.4, 37.8 | 72.1, 72.3, 63.3 | 98.2, 94.5, 91.9 |

A `break` on a time limit that falls into an unusable trial is refused too, although ending on the previous step would be correct. It cannot be told from a `break` on the index.

**Corpus.** Its 94 plain programs ran on real jobs, once with an unguarded `break` at index 12, and once more with stops after steps 5 and 6. Every saved step was compared with a plain loop's.
Of the 73 correct ones, 71 match. BigBird, quantization-aware training and the counter with a threshold behave [as before](corpus-of-module-attributes.md). The other 20 wrong ones save no wrong step.

**Open.** That copy, the refused `break`s, and the code after an unpredicted trial's first submission, which sees the previous step.
A second attempt gave every isolated read a trial. It refused the counter with a threshold, but also the correct program that logs periodically and saves before its `break`, so it was reverted.

**Tests.** `test_break_saves_the_metric_of_its_step` and the tests after it in `tests/torch_adapter/test_attribute_trials.py`.
