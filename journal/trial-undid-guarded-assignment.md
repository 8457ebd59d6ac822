# A trial undid a guarded assignment

**Found by.** The model that added [previews](previews-before-trials.md), from the code. It was a regression from 0.6.0.

**Symptom.** A program had an undeclared running mean, and assigned a declared temperature under `if phase != last_phase`. It trained on with the old temperature, without a fault or a warning.

**Cause.** The predicted trial ran the assignment and advanced the guard. Its end undid only the assignment. The step then differed from the trial, but agreed with the next one, so the difference passed as noise.

**Fix.** The attributes that a step's first computation has changed, and the step has not, are *lost*. If the two results differ, the step is refused. Otherwise a preview's values are assigned again.
Keeping all changes of a warm-up was rejected: declared statistics would count each batch three times, and a declared table would no longer fit its restored key.

**Open.** Without a preview, a lost assignment that first affects a later step stays lost. A trial's value cannot replace it, since it may stem from a reset attribute, and a refusal would hit a declared best score.

**Tests.** `test_step_that_lacks_an_undone_assignment_is_refused` and `test_undone_assignment_reaches_the_later_steps`.
