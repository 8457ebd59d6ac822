# A restarted program that repeated a finished stage stopped the next run

**Found by.** The model tester `history-check`.

**Symptom.** The other groups' `iter_steps(200)` ended at step 20, and their launchers exited with 0.

**Cause.** A Replica that computed nothing started and ended an empty run, or counted toward the end of the current
one. Groups that were cut off, or not yet in their loops, belonged to that run.

**Fix.** Such a Replica starts no run. It ends one only if all groups close together, so that no final step is
lowered.

**Cost.** A run that crashed on its last step, and is resumed without some group, is not marked as finished. Its
programs still complete.

**Test.** The two `repeated-stage` scripts in `tests/scenarios/test_runs.py`.
