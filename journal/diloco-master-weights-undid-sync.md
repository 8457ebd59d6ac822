# Master weights undid each synchronization of DiLoCo

**Found by.** The model tester `field` (wrong-10).

**Symptom.** With an inner optimizer that keeps float32 master weights, a weight ended at 4.243 instead of 8.857.

**Cause.** A synchronization wrote the parameter, and the next local step overwrote it from the old copy.

**Fix.** The constructor gives a copy of the optimizer weights of ±128, steps it, and takes each state tensor near those values for a copy. Every load of weights moves those tensors by the same difference. A second trial step after a negation of the weights refuses an optimizer that still returns to the old ones. A trial that raises an exception, as for an optimizer that needs a closure, only logs a warning, since such programs trained correctly before.

**Options that were rejected, without a trial.** The tester proposed to shift each tensor that equals its parameter after rounding. That would take the moments of a parameter of zeros for copies, and miss the slow weights of Lookahead and of schedule-free optimizers.

**Cost.** Two trial steps on a copy of the parameters for an optimizer outside `torch.optim`, and a host copy of the weights if it has copies.

**Tests.** `test_float32_master_weights_follow_the_outer_optimizer_and_survive_a_resume`, `test_master_weights_outside_the_state_are_refused` and `test_diloco_combinations.py`.
