# A failure without a traceback gave exit code 0

**Found by.** The model tester `second-check`.

**Symptom.** `sys.exit(message)` directly after the loop gave exit code 0 in 5 of 6 runs.

**Cause.** The launcher inferred the position of a failure from a traceback and from sampled statuses.

**Fix.** The program records the end of its loop in a memory file. The launcher exits with 0 only if every group
completed, or was drained or removed.

**Test.** `test_exit_with_a_message_directly_after_the_loop_is_reported` in `tests/launcher/test_consecutive_runs.py`.
