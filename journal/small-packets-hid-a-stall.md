# A group that received only small packets hid a stall

**Found by.** A model tester, twice. It repeats on real processes if nftables drops one group's incoming packets above 450 to 1,000 bytes
and the job restarts.

**Symptom.** No step was saved. The status showed no stall, or `the next step waits for the start or heal of group 2`, which needs no action.
`recover --force` was mostly refused with `no recovery is pending`.

**Cause.** The group's leader heard nothing after the first large message, and reconnected every 2 s. Each report made it responsive
again, and replaced the proposal just before that was old enough to be reported. If only its peers' data was lost, it counted as healing for good.

**Fix.** After three reports in quick succession, a learner, or a member without the current directive, does not count as healthy
in the status, and the risk of a force names it. A copy that receives no data for 10 s no longer counts as a start. The stall's reason names these groups.

**The stall itself remains.** Two restarted groups of three are no quorum, since one of their disks may be an old copy, and a report
is no sync of the next epoch. That is the known issue of a restarted bare majority. Four groups of five continue by themselves.

**Tests.** `tests/scenarios/test_small_packets.py`.
