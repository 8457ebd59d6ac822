# A rollback into an earlier loop mixed two datasets

**Found by.** A model tester, on 0.6.0.

**Symptom.** A program with one loop per dataset was rolled back from its second loop to step 0, and one group was killed. 38 saved steps had one batch of each dataset. Without the kill, the first loop's steps trained on the second dataset.

**Cause.** A running loop yielded the steps of earlier loops, whereas a restarted process computes them in those loops.

**Fix.** `LoopHistory` raises `RestartRequiredError` instead of yielding such a step. The tester's script now ends with the weight of a run without a rollback. A refusal by the service was the alternative, but the service does not know the loops, and a program with one loop per epoch could never be rolled back.

**Cost.** Such a rollback restarts every program once. A step gets one comparison.

**Test.** `tests/member/test_rollback_across_loops.py`.

**Open.** A reopened Replica with the same stage name starts with an empty history. That file has an expected failure for it.
A prototype kept the history per data directory and stage, and gave the right weight for a program with one Replica per dataset.
It failed `test_rollback_between_two_replicas_of_a_process_is_announced`: the restarted programs close their first Replica again, which ends another run,
and a group that was between the two Replicas never joined the next one. A fix must also restart that group, or assign it to the later run.
