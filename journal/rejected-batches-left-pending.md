# A finished job left hundreds of good batches pending

**Found by.** A model tester.

**Symptom.** All gradients were NaN for 60 s in step 10 of 160. The job exited with 0 and had passed over 610 good
batches. A single non-finite batch in the last steps also stayed pending.

**Cause.** A step tried new batches up to the quarantine's capacity, and `close_final_gaps` exempted rejected ones.

**Fix.** They are no longer exempt, so a step returns to its lowest batches once the remaining steps have no room.
Each goes to the group on which it has failed least. These attempts count, since one bad batch would otherwise block
the final step. Widespread failures in the step revoke such quarantines.

**Cost.** A long range of bad batches at the end of a loop stalls the job. A fault of all groups in the last steps
that ends before 16 batches have failed can quarantine good ones.

**Still open.** A batch that hangs, or crashes twice, in the last steps stays pending. Three hangs in one step would
exceed P5's 60 s.

**Failed attempt.** Counting repeated crashes within one step quarantined six good batches in a simulated job whose
program crashed on every batch of its last step for two seconds.

**Tests.** `tests/scenarios/test_last_steps.py`, and the expected failure
`test_batch_that_crashes_in_the_last_step_is_quarantined`.
