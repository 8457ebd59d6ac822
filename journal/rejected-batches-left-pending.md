# A finished job left hundreds of good batches pending

**Found by.** A model tester.

**Symptom.** All gradients were NaN for 60 s in step 10 of 160. The job exited with 0 and had passed over 610 good
batches. A single non-finite batch in the last steps also stayed pending.

**Cause.** A step tried new batches up to the quarantine's capacity, and `close_final_gaps` exempted rejected ones.

**Fix.** The [higher limit](bad-range-retried-forever.md) is withdrawn. A batch that fails in the last steps still stays pending.

**Withdrawn attempt.** A step returned to its lowest batches once the loop's remaining steps had no room, and these attempts
counted. The model tester `batch-check` showed three regressions: a range of 18 bad batches stalled a program with several
`iter_steps` calls, a short fault in a loop's last step quarantined good batches, and a restart of the service kept such
quarantines. Counting repeated crashes within one step likewise quarantined six good batches in a simulation.

**Tests.** `tests/scenarios/test_last_steps.py`, and the expected failure `test_batch_that_fails_in_the_last_step_is_quarantined`.
