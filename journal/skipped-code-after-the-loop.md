# A program skipped its code after the loop, and `run` exited with 0

**Found by.** Model testers.

**Symptom.** A group whose restart took 80 s never reached the last step. With `load_best_model_at_end`, a group without that checkpoint exited inside `train()`.

**Cause.** The closing groups waited 60 s for any group, and the launcher only warned. It also gave up after two start timeouts. The Trainer raised `MemberReleased`.

**Fix.** A close waits ten times `--close-timeout` for a group that a launcher is running, and a start timeout is no final failure. A program that has not reached the last step makes `run` exit with 8.
The Trainer raises `FileNotFoundError`.

**Failed attempt.** At first the longer wait applied to every group with a running rank. A lost machine, or a failed rank with `--restart-scope rank`, then delayed the other groups by 10 minutes.
A launcher now expects a group that only waits for a remote rank for 60 s, and one whose local rank has failed not at all. That also removed the wait of 60 s between two stages.

**Cost.** A program that hangs at each start delays the end of the job by 10 minutes instead of one.

**Test.** `test_group_whose_restart_outlasts_the_close_timeout_runs_to_its_end`, `test_job_ends_although_a_restarted_group_is_still_starting`, `test_only_a_group_with_the_best_checkpoint_returns`.

**Not fixed.** Code was tried only for the first of these.

- A batch that fails in the last steps stays pending. A quarantine at the end would rest on one failure, and make later runs skip a batch that a faulty machine had failed. A verdict needs attempts in further steps.
  A prototype retried a non-finite batch on other groups within the last step, while most other batches passed. With 3 groups and 12 steps, it quarantined 6 of the last 21 batches in turn, against none before.
  It missed those of steps 9 to 11, which no revision follows, and crashing ones. Its attempts also lie milliseconds apart, for which [an earlier attempt](rejected-batches-left-pending.md) was withdrawn.
- A restart trains beyond a decision that only a lost variable held. The service sees the same calls as from a program that crashed in an evaluation between two `iter_steps` calls, so a refusal would end each such correct job.
- A repeated command resumes a stage that `request_stop` had ended. A stop at a time limit looks the same, and must resume. Telling them apart needs a new declaration.
- The machine of Accelerate's main process is lost after the last step. Its launcher is lost too, so only the scheduler sees the failure. If that launcher survives, it exits with 8.

**A regression.** The model tester `tester-drains` found that the longer wait also applied between stages, so one hanging start stopped all training for ten minutes.
Nothing shows whether a stage is the last one, so a named stage waits `--close-timeout`, as in 0.6.0. A group that misses a program's last named stage still makes `run` exit with 8.
Test: `test_only_a_program_without_stages_waits_long_for_a_restart`.

**A slow restart with several launchers.** The same tester found that a launcher killed its late group between the opening of its Replica and its connection, since that looked like a wait for other ranks.
A launcher that runs the whole group now knows that it has none. For a group that spans launchers this window remains, and `run` then exits with 8. Test: `tests/launcher/test_late_starts.py`.
