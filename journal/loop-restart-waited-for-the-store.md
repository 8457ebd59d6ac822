# A rollback into an earlier loop waited for the store

**Found by.** The model tester `tester-stops`. It was a regression from 0.6.0, which does not restart the program.

**Symptom.** In an outage of the store, `rollback` took 66 and 69 s instead of 1 s.

**Cause.** The groups leave for that restart by a drain, and the last groups to leave upload and seal their step. The seal would also have made the next epoch wait for the store.

**Fix.** The leader's `Leave` has `needs_restart`. If all leaving groups have it, and no signal, command or stop has reached them, the service writes only the checkpoint. The job uploads under its new id once it trains. The tester's script then took 2 s, in one run.

**Cost.** If the launchers are stopped after the release and before the programs return, the restored step is only on the disks, as in any other restart.

**Tests.** `test_restart_into_an_earlier_loop_needs_no_store` and `test_drain_during_a_restart_into_an_earlier_loop_uploads_the_last_step`.

The groups [now skip the upload only after an error](stop-during-loop-restart-was-not-uploaded.md) of the store.

## A slow store

A store that was slow but had not failed still delayed the restart, for up to 30 minutes. The groups now wait 20 s from their leave, which keeps the restart within the 60 s of P5. A signal or a drain before the release still waits for the whole upload.
With three groups on three shared cores, and MinIO behind a proxy that delayed each request for a chunk by 45 s, `rollback` took 22 s. Before, it timed out after 110 s. Each is one run.

**Cost.** If an upload needs over 20 s, and the launchers are stopped before their programs return, the restored step is only on the disks.

**Tests.** `test_restart_into_an_earlier_loop_takes_under_a_minute` and `test_drain_during_a_restart_waits_for_a_slow_upload`.
