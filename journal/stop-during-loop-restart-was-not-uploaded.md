# A stop during a loop's restart left the store unsealed

**Found by.** The model tester `tester-batch3` (its find 3). It was a regression of [the restart without an upload](loop-restart-waited-for-the-store.md), which had also broken `test_stop_during_the_restart_leaves_a_sealed_upload`.

**Symptom.** A signal stopped the launcher while its programs restarted after a rollback into an earlier loop. The healthy store's newest upload was step 1 or an abandoned step, and the job stalled on empty disks.

**Cause.** Restarting groups were released without an upload, and no group was left for one when the stop came.

| Option | Verdict |
|---|---|
| Always upload, as before. | An outage of the store stalls the rollback for 66 to 69 s again. |
| The stopping launcher waits for its programs to return and upload. | A start may outlast `--drain-timeout`. Not built. |
| Skip the upload only once the store has an error (built). | The tester's script resumes from the restored step in both of its variants. In an outage with status 503, the rollback takes 4 s. Each is one run with 3 groups on 3 cores of one machine. |

**Cost.** A slow or hanging store delayed the restart until the upload ended or failed, which [a timeout now bounds](loop-restart-waited-for-the-store.md#a-slow-store). After an error that no later request has cleared, the restored step is only on the disks until the job uploads again.

**Tests.** `test_restart_into_an_earlier_loop_waits_only_for_a_working_store` replaces `test_restart_into_an_earlier_loop_needs_no_store`, which had required that a working store gets no seal.
