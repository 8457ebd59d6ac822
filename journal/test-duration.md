# The duration of the test suite

CI took 921 s, and the aim is under 900 s. All figures are from a loaded host with 32 cores.

| Cause | Change | Before | After |
|---|---|---|---|
| The chunk server waited 30 s for a first request. After one byte, `MSG_WAITALL` returned a short read at the timeout, and a second wait began. | A first request has 5 s. | The test of idle connections: 63 s | 11 s |
| With `PYTHONDONTWRITEBYTECODE` and an editable install, each child process compiled the package. | The session compiles it once. | CPU time to import a member, three runs: 0.60 to 0.69 s | 0.41 to 0.46 s |
| There was one worker per four cores, but a worker of the member and launcher tests averages 1.3 cores. | One per three cores. | 8 workers | 10 |

The next slowest of those tests wait for the product's default timeouts and backoffs, which is what they
test, so they stay: a batch that kills the only group (65 s), all groups hung (46 s) and a long
partition (40 s).

## The abort at the exit of PyTorch workers

Two test programs end with `os._exit`, because they sometimes aborted during the interpreter's shutdown.
Our daemon threads were the suspect, but the abort needs none of them. A program that does not import
epochfence (PyTorch 2.13, Python 3.11, `fully_shard` on two ranks, a collective, then
`destroy_process_group`) aborts with "terminate called without an active exception": in 6 of 44 processes
whose other threads had idle priority, and in 0 of 38 with normal priority.

The native stack is `ProcessGroupGloo::runLoop`, `TensorImpl::decref_pyobject`, `PyEval_RestoreThread`,
`pthread_exit`. Gloo's thread outlives `destroy_process_group` and frees the last collective's tensor.
Python ends a thread that asks for the GIL during finalization, and the C++ runtime aborts on that
unwinding. So the two `os._exit` calls stay.
