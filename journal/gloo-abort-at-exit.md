# A program with Gloo collectives could abort at its exit

**Found by.** The project's own tests, and the model tester `audit`.

**Symptom.** "terminate called without an active exception" after the program had finished, under CPU contention.

**Cause.** Gloo's worker frees a collective's tensors after the caller has gone on, and needs the GIL. Python ends a
thread that asks for it during finalization, and C++ aborts on that unwinding.

**Fix.** `epochfence.torch` registers an exit handler that waits, without the GIL, until those workers are idle.
Joining them is impossible while a device mesh refers to the process group.

**Cost.** 15 ms at exit.

**Test.** `tests/torch_adapter/test_gloo_exit.py`, which keeps the GIL from the worker until finalization and
aborted in every run without the fix.
