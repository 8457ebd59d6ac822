# A test of relayed repairs raced with a timeout

**Found by.** CI, in which `test_all_survivors_repair_once_each_result_has_a_copy[11]` failed once. It then failed in 2 of 18 runs on loaded cores. The repair's code is that of 0.6.0.

**Cause.** Ten members and their servers share one interpreter in that test, and an inventory that takes over 1 s counts as a lost result. With 0.02 s, both cases fail at the same assertion.

**Change.** The fixture sets the timeouts for inventories and for silence to 60 s, since these tests check which members hold a result. Their assertions are unchanged. 24 of 24 runs then passed under more load.
