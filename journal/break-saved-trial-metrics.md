# A `break` saved the metrics of a trial

**Found by.** The tester `tester-batch1` (its find 5), before the release. It came with [9ea89f17](break-in-predicted-trial-dropped-step.md).

**Symptom.** A program submitted its running mean as a metric. The step of its `break` saved -0.0043 instead of -0.0414. The weights were exact.

**Cause.** That step is a trial, in which the attribute has its initial value. Trials compare gradients, but no metrics.

**Fix.** Each trial now compares its metrics with its step's. A substituted trial keeps those that have always agreed within 0.1%, and saves NaN for the others, with a warning.
The true value was never computed. Omitting the metric could raise `KeyError` after the loop, and dropping the step would lose more.

**Open.** A metric that first depends on the attribute in the step of the `break`, or by less than 0.1%, keeps the trial's value.

**Test.** `test_break_saves_no_metric_that_its_trial_computes_from_a_reset_attribute`.
