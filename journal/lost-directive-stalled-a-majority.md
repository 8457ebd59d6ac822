# A link that lost large packets stalled a healthy majority

**Found by.** A model tester.

**Symptom.** One host received no packet above 1,280 bytes. After a rejected gradient, the job stalled until the link
was repaired.

**Cause.** The directive with the schedule revision never arrived. The leader reconnected every 2 s, which renewed its
liveness, and it counted as waiting, although in an earlier attempt.

**Fix.** A member is removed after three reports, over more than 5 s, that predate one attempt. A group that misses the
proposal of its admission now counts as failed, so that its readmissions back off.

**Still open.** If the directives arrive, a group whose all-reduce alone loses its large packets can be removed as hung
after `--progress-timeout`, which counts one failed attempt on its batch.

**Tests.** `test_member_that_reconnects_without_its_directive_is_removed`.
