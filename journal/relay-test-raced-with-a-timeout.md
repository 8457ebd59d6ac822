# A test of relayed repairs raced with a timeout

**Found by.** CI, in which `test_all_survivors_repair_once_each_result_has_a_copy[11]` failed once. It then failed in 2 of 18 runs on loaded cores. The repair's code is that of 0.6.0.

**Cause.** Ten members and their servers share one interpreter in that test, and an inventory that takes over 1 s counts as a lost result. With 0.02 s, both cases fail at the same assertion.

**Change.** The fixture sets the timeout for inventories to 60 s, since these tests check which members hold a result. Their assertions are unchanged.

The review called a first form weaker, which also raised the timeout for silence, and hid that the product takes a late inventory for a lost result. That override is gone,
and `test_late_inventory_is_no_lost_result` shows the open bug at the default timeout. This second form was not reviewed again.
