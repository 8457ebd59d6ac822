# A new session during the last checkpoint released the groups without it

**Found by.** The model tester `final-record`, in a randomized chain of runs.

**Symptom.** The service was restarted while a stopped run wrote its last checkpoint. The run ended with exit code 0 on the checkpoint of step 0.
The final export failed, and so did a next run with another `apply_update`. Lost connections had the same effect on a finished run.

**Cause.** In a new session a leader repeats its `Leave` before its `Position`, which the service then drops. No leaving group seemed to hold the
last step, so `advance_departures` released all of them.

**Fix.** `remove_at_head` takes the state of a group without a position from its report.

**Failed attempt.** `learner_checksums` alone passed the first scenario, but not the real case: ranks withhold their positions
while they write a checkpoint. The report therefore has `finished_step`.

**Test.** `tests/scenarios/test_last_checkpoints.py`: `service-restarts-…` and `sessions-end-during-the-last-checkpoint`.
