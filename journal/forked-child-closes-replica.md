# A forked child's `sys.exit` hung the job

**Found by.** The model tester `regressions`.

**Symptom.** The child never exited, and its parent waited for it.

**Cause.** The exception left the `with` block in the child, which waited for threads that a fork does not copy.

**Fix.** Only the process that opened a Replica closes it. The child then crashed in libuv's exit handler,
which joins the threads that uvloop's `sock_connect` had started in the parent, so members connect without it.

**Test.** `tests/member/test_program_calls.py`.
