# SIGTERM to a service in an outage of the store stalled the job

**Found by.** The model tester `tester-store`, in the [fix of the last upload](stop-skipped-last-upload.md). It was a regression from 0.6.0.

**Cause.** A signalled service without a standby ended the epoch at once, to upload the last step. Its successor needs the witness to start an epoch, but not to continue one whose members all run.

**Fix.** The service first writes the index, with only its version changed, and ends the epoch only once that has succeeded. A term that has not claimed the index reads it, and waits while its claim fails. Until then the job trains, and the status reports the last step as pending, so that the exit waits. After 60 s the service exits with the epoch intact.

**Cost.** One conditional write per shutdown. If the store stays away, that service writes no last checkpoint, so a resume replays the update log.

**On real processes.** With three groups and a store that answered 503, the job saved 330 steps in the 72 s until the service exited, and its successor continued in the outage. After an outage of 20 s, the last step was uploaded.

**A read was not enough.** The first fix only read the index. The model tester `tester-stops` then answered every PUT with 503: the job saved no step for 69 s, and the successor waited for the store.
With the write, that script passed in one run. A bucket that accepts the index but no chunks also lets the successor start an epoch.

An outage that begins after the probe has [its own entry](outage-during-the-last-upload.md).

**Tests.** `test_shutdown_in_an_outage_trains_until_the_store_answers` and `test_restart_after_a_shutdown_in_an_outage_resumes` in `tests/scenarios/test_last_upload.py`.
