# A power loss after a takeover stalls a pool (open)

**Found by.** The model tester `tester-pool`, in its second acceptance run: 34 launchers, 15 groups of 2, random faults and no operator. The job stalled for 942 s, until the run ended.

**What happened.** The times are from the run's record and logs.

| Seconds | Event |
|---|---|
| 0.0 | `serve` starts epoch 69 in term 7. |
| 0.4 | Its machine loses power, and its disk is then erased. That disk had the only log that proposed epoch 69. |
| 0.9 | A standby takes term 8, and recovers epoch 69 at step 221. All members run, so it starts no epoch. |
| 1.7 | All machines lose power. The disk of group 9 is erased. |
| 19 | 14 groups report intact, restarted disks. `serve` has an empty log, one standby has the log of term 8, and the other reports the same obstacle. |

No machine had the proposing log, so every service applied [its rule](restarted-disks-without-the-log.md) correctly. No step was lost: the offline export after the run was complete.
The window is not just that second. It lasts from any takeover until the next epoch.

**No rule can resume this state safely.** Let the standby lose power after its takeover, and take block-level copies of the groups' disks. `serve` returns with an empty log, recovers from the running
members, and saves steps. It loses its disk again, the groups return to the copies, and one has an empty disk. All logs and reports now equal those above, and a resume computes saved steps again under the same id.

Two rules were built in `steps/commit.py`, and run in the simulator with five groups.

| Rule, at the first commit of a log that has not proposed the epoch | The stall | Counterexample with 4 old disks | With 2 old disks | 369 scenario tests of recovery |
|---|---|---|---|---|
| None, as today | Stays | Stalls | Stalls | |
| The log takes the epoch's `log_id`. This needs no new format. | Ends | Saves 485 steps on the old disks | P3: epoch 2 is reused | No change |
| The service starts an epoch. | Ends | P3: epoch 3 is reused | P3: epoch 3 is reused | 3 fail |

**Wrong guess.** I took the first rule for safe, since a log that has continued an epoch is as current as the one that proposed it, and no existing test objected. But each log with that standing is one more that can
miss a takeover, so the rule widens the limit in the guarantees. The second rule changes no proof, and only moves that limit to other fault schedules. Neither would have helped in the recorded run, whose standby
is not known to have saved a step; granting the standing before a commit would also let old disks refute the step that was in flight.

**Standbys as witnesses of each epoch** were not built. If their syncs are optional, the counterexample applies unchanged. If they are required, an absent standby stalls every epoch change, and a pool's standby
keeps its log on a group's machine, so the same copies restore it. The reports then again equal those of the recorded run.

**Decision.** The stall stays, because it beats a loss. `recover --force` ends it, and keeps every saved step if no disk is old.

**Tests.** `tests/scenarios/test_takeover_before_power_loss.py` has the stall as an expected failure, the force, and the counterexample, which fails with either rule.
