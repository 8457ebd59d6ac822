# A growth stops the run after the added groups have closed a Replica (open)

**Found by.** The simulator, seed 1116392 at 2bcdfd1, as `a resize aborts an attempt`. It still fails, since the simulator has no exemption for it.

**Cause.** Groups 1 and 2 closed their Replicas while they were outside a job of one group, whose growths were cancelled. Their next processes therefore belonged
to the next run. A later growth to `min_replicas=2` admitted them. Fewer than `min_replicas` groups had then not closed, which ends a run, so group 0 was stopped
after one more step. No step was lost.

The aborted attempt followed from that stop. The service assumes the position of a stopped member, and admitted both groups to the next run before their
ranks had reported theirs. The leaders refused, which cost one epoch.

**Why it stays.** The service cannot tell a restarted program from its next stage. If it ignored those closes, a later stage would keep training in the
earlier run, as a majority with its own update. No fix was tried.

**Workaround.** Raise `min_replicas` only after the added groups have saved a step, or start the stopped groups again.

**Test.** The expected failure in `tests/scenarios/test_growth_after_close.py`, whose control keeps the minimum.
