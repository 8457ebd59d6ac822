# A frozen rank restarted a collective replay at every step

**Found by.** The model tester `tester-core`. After a kill near step 200, a job with `collective_update` restarted its replay thousands of times, and saved no step.

**Cause.** The leader called a rank finished if its checksum equalled the target's. A shard that no update changes has that checksum at every step, so each request of another rank that came first sent all ranks back to the snapshot.

**Fix.** A finished rank also has the target's step.

**Test.** `tests/member/test_frozen_rank_replay.py`. Without the fix, it replayed step 1 five times.

**A racy test.** `test_ranks_replay_together_when_their_heal_is_interrupted` failed in 4 of 20 loaded runs. It read the events of both ranks one after the other while the job went on, and allowed
them to differ by one. It now kills the group first. Its check is unchanged.
