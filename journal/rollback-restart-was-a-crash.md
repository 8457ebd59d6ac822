# The restart after a rollback was a crash

**Found by.** Two model testers, on the 0.7.0 candidate. Release 0.6.0 passes.

**Symptom.** After a rollback into an earlier loop, a stop uploaded nothing, five rollbacks cordoned two healthy machines, and `--max-restarts 0` ended the job. With stages, `rollback` reported a refusal although it had taken effect.

**Cause.** [The fix of mixed loops](rollback-mixed-two-loops.md) raised its error in a member of the epoch. Both the service and the launcher saw a crash, and no holder was left for the upload.

**Fix.** The member leaves as in a drain before it raises, so the last groups store, upload and seal the step. It sets `needs_restart` in its program file, and the launcher restarts it without a failure.
The restarted programs still close their earlier stages, which ends a run. `_confirm_operation` no longer takes that for the job's end.

**Other option.** A stop could wait for restarting groups. That was not built, since a start and a heal may outlast a scheduler's grace period, and the faults would still be charged.

**Cost.** With a store, the restart waits for one upload, or for a minute in an outage. The code after an earlier stage still runs again with the restored state. A wrapper that hides the program file still makes the launcher count a crash.

**Test.** `tests/launcher/test_rollback_restarts.py`.

## The fix reached only the rank that raised

**Found by.** A model tester, directly after that fix. Release 0.6.0 passes.

**Symptom.** With `--restart-scope rank`, a rank that had been restarted had a later loop boundary than its sibling. After a rollback, the sibling's launcher exited with code 0, and the job stalled for good.
With the default scope, a launcher whose rank was still in the program's own code counted a failure.

**Cause.** The drain released the whole group, but `needs_restart` was only in the program file of the rank that raised.

**Fix.** `Leave.needs_restart` tells the leader, which marks the group's `Release`, so every rank raises `RestartRequiredError` and records it. The rendezvous's `EndRound` also says that the restart is planned.
The service's rules are unchanged.

**Other option.** The `Release` alone does not suffice: a rank handles it on its training thread, and its launcher ends it as soon as the round ends. Writing the program file from the client's thread would race with that kill.

**Test.** The same file has one test for each of the two messages, and expected failures for both costs above.

## The overwritten result of an earlier stage stays open

These options were analyzed, and none was built. The library cannot skip the program's code after a stage, which also runs after every crash in a later stage.

| Option | Reason against it |
|---|---|
| Do not restart after a rollback. | The running processes would again compute the earlier loop's steps with the later loop's code. |
| Refuse the rollback, or a read of the state after an ended stage. | A program that only evaluates there, or that checks the step's index, is correct. |
| End that stage's loop on its own last state. | This is the right fix, also for crashes. It needs a retained checkpoint per stage that survives rollbacks and resizes, and a second heal in each restart. |
