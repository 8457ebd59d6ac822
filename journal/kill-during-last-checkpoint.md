# A kill during the last checkpoint finished the job without it

The model tester `closing-record` killed rank 1 of every group while it wrote the run's last checkpoint. The launcher
reported a finished job, and wrote no final export. A next run with another `apply_update` raised `ReplayMismatchError`.

The launcher restarts a job once if all its groups fail after the loop. It does not if a sibling rank has meanwhile exited
with 0, or if the killed rank's training thread had not yet recorded the end of its loop.

**Failed attempt.** 7c514de also restarted the groups while the last checkpoint was missing. The model tester `ending-check` showed that
a program that had stopped early between two `iter_steps` calls then trained from step 20 to 25, exported that, and exited with 0.
The change was withdrawn, since the old bug gives an error and keeps the right step.

**A related bug.** That tester got the same result without the change by killing all ranks. `is_stopped` was set only if a stop had
shortened a loop. `request_stop` now sets it too. A bare `break` has [another fix](restart-trained-beyond-a-break.md).

The model tester `stop-check` found that the flag came too late for a kill during the last checkpoint, so it now precedes the close. That tester
also showed the cost: if all ranks crash after a stage that called `request_stop`, `run` exits with 8 instead of starting the next stage.
The model tester `fifth-record` killed the ranks before the close, so `request_stop` or the end of its loop now sets the flag.
The expected failure is `test_crash_after_a_stopped_replica_is_restarted_for_the_next`.

Tests: `tests/launcher/test_last_checkpoint_kills.py`, with expected failures for the open cases.
