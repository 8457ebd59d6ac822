# `run` exited with 0 after one rank had crashed after its loop

**Found by.** The model fixer `rank-closes`, which varied the crash point of [another bug](restarted-rank-released-from-a-later-replica.md).

**Symptom.** With `--restart-scope rank`, one rank crashed after its loop while its sibling still worked after its own. Even with a
single Replica, the crashed rank's code after the loop never completed, and `run` exited with 0. In an earlier stage, the job lost the group.

**Cause.** The restarted rank cannot heal, since its sibling makes no further Replica call but `close`. That close released it like a
drain, so it exited with 0. If it was repeating an earlier Replica, its final step also made the service take the close for a repetition.

**Fix.** If the closing rank has ended a loop, ranks that have neither trained nor finished are released with `has_missed_run_end`,
and their final steps do not count. The launcher restarts such a rank once a program has another Replica. Otherwise it exits with 8,
or warns if the crash preceded the end of the loop. It also exits with 8 if the service released the restart as an orphan.

**Failed attempt.** The marked release alone made the launcher restart the rank while the run had not ended. If the sibling had
exited under another launcher, the rank then waited forever.

**Remains.** A rank that closes without a connection to rank 0 records no left run. If the run had ended before rank 0 crashed, no
launcher sees the next Replica, and the other groups wait 60 s in their closes. The job then completes. That is the expected failure
`test_next_stage_starts_soon_after_rank_0_has_crashed_after_its_loop`.

**Tests.** `test_crash_of_one_rank_after_its_last_loop_is_reported` and the two tests after it in `tests/launcher/test_stage_ends.py`.
