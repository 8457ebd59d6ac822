# A restarted program with several iterations fetched an update forever

**Found by.** The simulator, seed 1028858 at d65e36f. No force is needed to cause it.

**Symptom.** The members could not fetch the update of a claimed step. The status showed no stall, and `recover` answered that none was pending.

**Causes.** The restarted programs were in their first `iter_steps` call, whose final step was long saved, and were admitted only for the claimed step.

1. The status took members past their final step for finished ones.
2. With that corrected, the force dropped the step, but no epoch could start, since no group had a step left. The members fetched on in the old one.
   A report that refutes the claim has the same effect.

**Fix.** The status uses `has_step_left`. If an epoch with an unclaimed adopted step must end and no member needs a step, the service excludes them,
which ends their iterations.

**Test.** `missing-update-is-reported-to-a-restarted-staged-program` in `tests/scenarios/test_runs.py` fails without either part.
