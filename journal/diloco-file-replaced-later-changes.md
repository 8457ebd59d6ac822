# DiLoCo's local file replaced the program's changes between two loops

**Found by.** A model tester of the frameworks, in the same round's fix of the lost local state.

**Symptom.** Loop 1 decayed the inner `lr` to 0, and the program assigned the base rate before loop 2. After an exit between the loops, all of loop 2 ran with `lr` 0. A cleared optimizer state returned likewise.

**Cause.** The file was loaded at the first computed step, after the code between the loops.

**Fix.** The file has the index of the loop in which its state was captured, counted per model over all stages. `Continuation` loads it in that loop, even if the loop computes nothing.
A stop writes the file when its loop ends, before a later loop adopts the program's changes. A program that omits earlier loops in a resume loads the file at its first step, as before.

**Cost.** Until the file is loaded, each loop's end has one small all-reduce within the group.

**Failed attempt.** A single load was too early for a resumed program that breaks from its first loop at once. The file is now loaded again in its own loop.

**Tests.** `test_resume_applies_the_changes_between_two_loops_once` and `test_stop_keeps_the_changes_between_two_loops_out_of_the_local_file`.
