# A rollback into an earlier loop waited for the store

**Found by.** The model tester `tester-stops`. It was a regression from 0.6.0, which does not restart the program.

**Symptom.** In an outage of the store, `rollback` took 66 and 69 s instead of 1 s.

**Cause.** The groups leave for that restart by a drain, and the last groups to leave upload and seal their step. The seal would also have made the next epoch wait for the store.

**Fix.** The leader's `Leave` has `needs_restart`. If all leaving groups have it, and no signal, command or stop has reached them, the service writes only the checkpoint. The job uploads under its new id once it trains. The tester's script then took 2 s, in one run.

**Cost.** If the launchers are stopped after the release and before the programs return, the restored step is only on the disks, as in any other restart.

**Tests.** `test_restart_into_an_earlier_loop_needs_no_store` and `test_drain_during_a_restart_into_an_earlier_loop_uploads_the_last_step`.

The groups [now skip the upload only after an error](stop-during-loop-restart-was-not-uploaded.md) of the store.
