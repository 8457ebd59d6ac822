# An outage during a signalled service's last upload stalled its successor

**Found by.** The fix of [a shutdown in an outage](shutdown-in-an-outage-stalled-the-job.md), which left it open. It was a regression from 0.6.0.

**Cause.** The service had ended the epoch for its upload, and exited without one when that upload failed. A successor needs the witness to start an epoch, but the exiting service does not.

**Fix.** When it gives the upload up, the service starts an ordinary epoch and trains until its exit 10 s later. It does so only if the job has a witness, the ready groups can confirm an epoch, and it has requested no seal. Otherwise it reports the failed upload as before.

**Wrong first version.** The advance in which the upload failed reported the last step as no longer pending, so the process could exit before the next advance started the epoch. That status now stays pending.

**Rejected untried.** Training on after the first error would shorten the pause, but a bucket that accepts the index and refuses chunks would end and start epochs in a loop.

**On real processes.** Three groups used MinIO behind a proxy that answered 503 from the upload's first PUT on. `serve` exited after 73 s, and its successor trained in the outage; with only PUTs failing, it exited after 76 s. Before, the successor stalled. Each is one run.

**Cost.** The exit takes 10 s longer, and the steps of those seconds have no checkpoint, as after an outage that precedes the signal.

**Open.** The job still pauses for the minute of retries, and a service that is killed in that minute leaves no epoch. A failed request for the seal may have taken effect, so no step can follow it until the store answers.

**Tests.** The simulator's `_check_outage_in_last_upload` failed in 7 of 60 seeds without the fix. `tests/scenarios/test_last_upload.py` has `test_restart_after_an_outage_during_the_last_upload_resumes`,
`test_no_status_ends_the_shutdown_before_the_epoch_restarts`, and the expected failure `test_restart_after_an_outage_during_the_seal_resumes`.
