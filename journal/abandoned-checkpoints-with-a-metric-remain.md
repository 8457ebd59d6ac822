# Abandoned Lightning checkpoints with a metric in their name were not rotated

The model tester `gradient-check` rolled back with `--skip-batches`, and `save_top_k=2` left four files. The repeated steps had
other scores, so they did not reuse the abandoned files' names. `adopt_checkpoints` ignores files outside the history, and
nothing deletes them. `best_model_path` is right, but an abandoned file's name can show a better score.

Two fixes were first rejected on reading the code, and neither was run:

- Deleting what `adopt_checkpoints` ignores. That includes other jobs' files, those of a parent job that 0.4.0 has rolled back,
  and, after a restored backup, the only copy of an abandoned step. The files must be told apart with certainty first.
- Adding the files to `best_k_models`, so that Lightning rotates them. An abandoned step could then become the best model, and
  displace a valid checkpoint.

**Fix.** `OutputWriter.is_undone` tells the files apart by their records: a job id that the state does not list is abandoned only for
the steps that the listed ids cover. Those files move to `.epochfence-writes/*.replaced` instead of being deleted, in all three integrations.

**Test.** `tests/frameworks/test_abandoned_checkpoints.py`.
