# A stalled job waits minutes for a learner's replay

This bug is open, and release 0.6.0 has it too.

**Found by.** A model tester, with three groups, a gradient and a state of 2 MB, and one group behind 4 Mbit/s. While that group was a learner, another group was lost for good.

**Symptom.** The two healthy groups met the minimum, but the next step took 169 s on 0.6.0 (one run), although a copy of the head takes 4 s. At 10 Mbit/s, where the learner had been admitted, it took 3 s.
With the [rule that kept such a learner outside](slow-learner-never-admitted.md), it took 120 s, over 182 s and over 302 s, and after that rule was undone, 234 s (one run). The status advises nothing. No step is lost.

**Cause.** The learner keeps its snapshot when the job stalls, so it replays its whole backlog of about 100 updates. `checkpoints.select_snapshot` would choose the head in a stall,
but `transfers._announce_transfers` calls it only for a learner without a transfer and without a retained snapshot.

**Proposed fix.** When the job stalls for a learner whose backlog exceeds `_get_steps_per_shard`, reopen its transfer on the head. A crude form of that rule passed the test below, and ran nowhere else.
The release had no time left for the simulator's invariant, or for the case of a large copy that is almost complete.

**Test.** `test_stalled_job_does_not_wait_for_a_long_replay` in `tests/scenarios/test_slow_admission.py` is an expected failure with a backlog of 100 updates, and passes with 5.
