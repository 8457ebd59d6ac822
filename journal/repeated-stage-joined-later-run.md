# A repeated Replica joined and ended a later run

**Found by.** The model tester `stage-check`.

**Symptom.** After a power loss in a second Replica, a healthy group's `iter_steps(300)` ended at step 52 with exit
code 0. If the stages had different updates, the job stalled on a checksum mismatch instead.

**Cause.** `min_final_step` admitted the restarted program's first Replica to save the adopted step. It applied that
step with its own update, and its close counted as a member's. Nothing recorded where a stage had ended.

**Fix.** Commit records have `stage_start_step`, and `JobState.is_in_earlier_stage` identifies such a Replica. Its close
does not count, and it saves a claimed step [only if it reproduces it](repeated-command-skipped-claimed-step.md).

**Rejected.** Never replaying, and never counting the close. Until it exits, a one-Replica resume with a lower final
step looks the same, and it must reach the last step and end the run. Replays are verified, so they are still tried.

**Cost.** A stage that began before this field existed is not recognized.

**Open.** A stage that ended by `request_stop` or `break` [trains again](stopped-stage-trained-after-restart.md).

**Tests.** The scenarios `repeated-stage-does-not-save-a-claimed-step` and
`repeated-stage-is-known-without-a-recorded-run-end`.
