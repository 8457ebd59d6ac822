# Framework bugs that stay open in 0.7.0

These are arguments, and no code was tried for them in the last session.

## A hang of all groups in a callback takes `evaluation_timeout`

Take two jobs that are equal until all groups enter one callback. In the first it returns after T seconds, and in the second it never does. Until T, both send the same heartbeats and make the same system calls, as with a `sleep` or a request that waits for its answer.
A rule that ends the second job after 40 s thus ends the first for every T above 40 s, which is [the bug of 0.6.0](slow-callback-hung-all-groups.md). Only a bound from the user separates them, and `evaluation_timeout` is that bound.

| Signal | Why it fails |
|---|---|
| The callback's earlier durations | A callback that evaluates in every 1,000th step was fast 999 times. |
| CPU time or a changing stack | An upload waits without either, and a retry loop hangs with both. |
| Restart after 40 s, and allow more time in the repetition | It kills a healthy job in each slow callback, in the middle of its writes. |

The expected failure is `test_hang_of_all_groups_is_detected_at_the_job_wide_limit`. Its heartbeats are those of `test_slow_callback_of_all_groups_removes_none`, so no rule passes both.

## Others

| Bug | Why it stays |
|---|---|
| A step's hook changes the dataset under a batch list. | Reverting the change [was tried, and read wrong samples](loader-revert-read-other-samples.md). |
| `sys.exit(0)` in an Accelerate loop counts as a crash. | Neither the iterator nor `atexit` gets the exit code, and [wrapping `sys.exit` was tried](accelerate-exit-in-loop.md). The message names `join_job()`. |
| A module reads a renamed entry of its DataModule's state. | An equal value does not show which attribute an entry restores. Only a call of `load_state_dict` with a marked value would, and an extra call [has detached a dataset](lightning-load-detached-dataset.md). A wrong guess would turn the refusal into a wrong result. |
