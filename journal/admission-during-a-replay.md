# A rank could be admitted during a replay

**Found by.** Reading, in [an earlier entry](admitted-rank-installed-an-older-snapshot.md) (K33). No whole job has shown it.

**Cause.** If a state recurs, a rank's report of step k can admit it while it replays step k + 1. The check at the start of the epoch ran on the state thread, beside that replay.
A replay clears the position's checksum, and the check accepts an empty one. The replay then changed the admitted state.

**Fix.** The state thread first waits for the running replay. The check then sees the other checksum, and the process exits and heals.

**Open.** If the update runs collectives, a replay that the leader has granted must run on all ranks, and may start after the check. Comparing steps at the admission would cover that,
and avoid the exit. It changes the protocol, since an initial state may stand for a later step, so I did not try it.

**Test.** `test_admission_during_replay.py` holds a real healer inside its replay, and runs the executor's entry into an epoch.
