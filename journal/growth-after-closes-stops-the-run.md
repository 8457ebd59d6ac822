# A growth stops the run after the added groups have closed a Replica

**Found by.** The simulator, seed 1116392 at 2bcdfd1, as `a resize aborts an attempt`.

**Cause.** Groups 1 and 2 closed their Replicas while they were outside a job of one group, whose growths were cancelled. Their next processes therefore belonged
to the next run. A later growth to `min_replicas=2` admitted them. Fewer than `min_replicas` groups had then not closed, which ends a run, so group 0 was stopped
after one more step. No step was lost.

The aborted attempt followed from that stop. The service assumes the position of a stopped member, and admitted both groups to the next run before their
ranks had reported theirs. The leaders refused, which cost one epoch.

**Why it first stayed.** The service could not tell a restarted program from its next stage. If it had ignored those closes, a later stage would have kept
training in the earlier run, as a majority with its own update.

**Fix.** [Stages have names](named-stages.md) now, and no epoch admits another stage. So the close of a group outside the job is ignored.

**Test.** `tests/scenarios/test_growth_after_close.py`.
