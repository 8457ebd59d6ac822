# sys.exit(0) inside an Accelerate loop does not end the run

**Found by.** The model tester `frameworks-check`.

**Symptom.** The launcher exits with 2, without a final export.

**Cause.** Neither the loop's generator nor an `atexit` function sees the exit code, so any exit counts as a crash.

**First fix.** While an epoch ran, `sys.exit`, `exit` and `quit` were wrapped, as were the calling modules' imports of `sys.exit`, and a call with code 0 counted as a `break`.

That missed `raise SystemExit(0)`, which calls nothing. Counting each exception as a clean end would let a handled failure finish the job.

**Fix.** The wrappers are deleted. `with accelerator.join_job():` sees every exit and its code. Without that block, an exit is a crash, and an error message names the block.

**Why the caller's instruction is read, and `os._exit` is called.** Python tells an iterator nothing of how its loop ended. Deciding at the script's next call
or at exit cannot tell a `break` from a handled failure that ends in `sys.exit(main())`, and the other groups would wait meanwhile. A `break` on an undone
step must not reach the code after the loop, which may write the model, and Python ignores exceptions of a generator's finalizer. A `with` block around the
loop would replace both, but every ported script would have to change. `join_job()` offers that block without requiring it.

**Test.** `tests/frameworks/test_accelerate_run_ends.py`.
