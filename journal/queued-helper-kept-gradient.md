# A queued helper kept a released gradient alive

`test_released_gradient_is_freed_and_cannot_be_reduced` failed once in a run of the suite on a loaded machine.

`map_parallel` cancels the helpers that have not started. Their closures stay in the executor's queue until a thread gets the CPU, and they referred to the arrays. The call now clears those references before it returns.

Test: `tests/state/test_parallel_references.py`.
