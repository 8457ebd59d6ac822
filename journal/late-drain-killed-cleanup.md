# A launcher killed its drained programs in their cleanup

**Found by.** The model tester `tester-batch3` (its find 4). It was a regression of [the drain on one step](signal-drained-groups-apart.md).

**Symptom.** With new connections to the service delayed by up to 0.6 s, two of three programs got SIGTERM in their `atexit` code, in 5 of 5 stops.

**Cause.** A launcher's first `Drain` releases all its groups. Its later commands failed with `is not connected`, and a failure makes the launcher signal the ranks.

**Fix.** The command succeeds if that launcher's drain has already ended the group's departure. The launcher id must match, since a later launcher needs the failure to stop ranks that have not connected yet. The tester's script then had no killed cleanup in 5 stops.

**Test.** `test_late_command_confirms_only_the_drain_of_its_own_launcher`.
