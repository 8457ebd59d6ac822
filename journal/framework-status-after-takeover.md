# After a takeover, each overwritten checkpoint stalled the job or stayed on disk

**Found by.** The model tester `trainer-check`.

**Symptom.** With the first service's machine lost, each overwrite took 5 s. If `--quorum` lacked the standby, no retained copy expired.

**Cause.** The request for the restore points tried only the configured addresses, in their order.

**Fix.** It first tries the service of the Replica's own session.

**Test.** `test_retained_outputs_expire_after_a_takeover_by_an_unlisted_standby`.
