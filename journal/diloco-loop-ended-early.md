# A DiLoCo loop ended after a stall, and kept local weights after `break`

**Found by.** The model testers `adapter` and `field` (wrong-10).

**Symptom.** A loop that caught `StepRefusedError` ended at step 11 of 60 with exit code 0. After a `break`, two groups had the weights 29.16 and 31.52 instead of the saved 22.50.

**Cause.** The loop was a generator, which an exception ends, and which loaded the global weights only when it was exhausted. The wait for a step's outcome also ignored a stall, and then dropped the step's local state.

**Fix.** `LocalLoop` keeps its position, and a finalizer of its iterator ends the loop. The wait ignores the error only while the member heals.

**Cost.** None.

**Tests.** `test_iterator_continues_after_a_stall` and `test_break_gives_the_global_weights_and_the_next_loop_repeats_the_outer_step`.
