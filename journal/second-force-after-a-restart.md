# A restart after a forced recovery needs another force (open)

**Found by.** The simulator, seeds 1034123, 1029845 and 1017756 at d65e36f. Bad batches kept killing the remaining groups, which had no launcher.

**Cause.** The force waives one proof, and the absent groups stay in the job. A restarted group that no launcher has observed may have saved steps with
another service and then have returned with an old disk. Its report equals that of a plain restart, so the stall is that of any restarted minority.
Letting a force waive later proofs would lose such steps without a confirmation.

**Workaround.** A launcher that outlives the crash, or a shrink to the remaining groups.

**Tests.** `restart of the only group after a forced recovery` is an expected failure in `tests/scenarios/test_required_stalls.py`, beside
`test_launcher_or_shrink_avoids_a_second_force`.

Seed 2002068 at 50a56d1 reached this stall without another restart, through a [heal to an abandoned initial state](heal-to-an-abandoned-initial-state.md), which is fixed.
