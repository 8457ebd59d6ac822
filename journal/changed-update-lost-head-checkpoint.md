# A run with a changed `apply_update` saved steps that no program could replay

**Found by.** The model tester `final-record`, with real processes.

**Symptom.** A run ended with `has_head_checkpoint`, because one of three groups died after the last step. The next run had another
`apply_update`, saved one step, and was killed. Both programs then failed with `ReplayMismatchError`, and `export --allow-older` gave step 0.

**Cause.** The next commit named the older checkpoint, and dropped the flag. The new checkpoint was only started, so steps of two update functions
followed the named checkpoint until that write was complete. The same held for a run or Replica that started before the last checkpoint was written.

**Fix.** `try_commit` waits while `lacks_base_checkpoint`, which also starts the write. A recovery with a claimed first step of a stage
tries the stage's base first, since only the lost commit named it. A full disk's pending truncation does not delay that write, since it needs commits itself. The status names the writers after 2 s.

**Cost.** Such a run saves its first step one checkpoint write later. So does a job that passes the start of its stage again after a rollback.

**Test.** `tests/scenarios/test_last_checkpoints.py`.
