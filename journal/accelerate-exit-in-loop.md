# sys.exit(0) inside an Accelerate loop does not end the run

**Found by.** The model tester `frameworks-check`.

**Symptom.** The launcher exits with 2, without a final export.

**Cause.** Neither the loop's generator nor an `atexit` function sees the exit code, so any exit counts as a crash.

**Fix.** None. Counting each as a clean end would let a handled failure finish the job.

**Test.** `test_exit_with_code_zero_ends_the_run`, an expected failure.
