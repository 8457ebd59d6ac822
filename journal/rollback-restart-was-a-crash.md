# The restart after a rollback was a crash

**Found by.** Two model testers, on the 0.7.0 candidate. Release 0.6.0 passes.

**Symptom.** After a rollback into an earlier loop, a stop uploaded nothing, five rollbacks cordoned two healthy machines, and `--max-restarts 0` ended the job. With stages, `rollback` reported a refusal although it had taken effect.

**Cause.** [The fix of mixed loops](rollback-mixed-two-loops.md) raised its error in a member of the epoch. Both the service and the launcher saw a crash, and no holder was left for the upload.

**Fix.** The member leaves as in a drain before it raises, so the last groups store, upload and seal the step. It sets `needs_restart` in its program file, and the launcher restarts it without a failure.
The restarted programs still close their earlier stages, which ends a run. `_confirm_operation` no longer takes that for the job's end.

**Other option.** A stop could wait for restarting groups. That was not built, since a start and a heal may outlast a scheduler's grace period, and the faults would still be charged.

**Cost.** With a store, the restart waits for one upload, or for a minute in an outage. The code after an earlier stage still runs again with the restored state. A wrapper that hides the program file still makes the launcher count a crash.

**Test.** `tests/launcher/test_rollback_restarts.py`.
