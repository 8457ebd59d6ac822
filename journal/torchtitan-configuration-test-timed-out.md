# The test of torchtitan's configurations timed out once

**Found by.** A loaded run of the suite (test-1). `test_refusals_initial_weights_and_export` exceeded its 280 s. No log was kept.

**Not reproduced.** On 0.6.0, 40 of 40 runs passed with five at a time on three cores of a saturated machine, in 61 to 120 s. Alone it takes 22 s, of which about two thirds are imports
of torch and torchtitan in three processes, and its duration grew in proportion to the load. It makes no network request. A tenth of a core would explain the timeout, but so would a rare hang.

**Change.** The program dumps its stacks after 200 s, so another timeout will show which it is. Its limit and its checks are unchanged.
