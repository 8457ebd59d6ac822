# A heal to an abandoned initial state required a second force

**Found by.** The simulator: seeds 1091186 and 1093268 at f39ee6f, 1117350 at 2bcdfd1, and 2002068 at 50a56d1.

**Symptom.** After a forced recovery before step 0, the only group of the forced epoch refused its admission with `does not hold saved step 0`.
Its disk therefore never counted as current, and the next epoch needed [another force](second-force-after-a-restart.md).

**Cause.** The recovered epoch had a step 0 that no running group held or had acknowledged. The service waits for every learner's position before it
replaces such a state, and meanwhile opened heals to it. It then chose and admitted a learner on the position from before its heal.
Real processes showed that heal, but not the refusal, in three forced starts.

**Fix.** No transfer opens during that wait. The proof is unchanged. Heals still open if a group holds the state, if it may be on the disks,
or if the wait is for an absent group. All four seeds pass.

**Not covered.** A position can still be outdated if step 0 is replaced within one round trip of a heal's start, as when its source fails then.
The leader refuses such an admission, so the worst result is the same stall. No seed has shown it, but the third test does, as an expected failure.
A fix needs a position that is known to follow the heal's abort, and `Position` has no request id. That was not attempted. A second force ends the stall.

**Tests.** `tests/scenarios/test_initial_state_replacement.py`. The first fails without the fix, and the second checks that the wait ends.
