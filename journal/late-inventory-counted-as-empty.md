# A late inventory counted as empty

**Found by.** The review of [a changed test](relay-test-raced-with-a-timeout.md), by a model.

**Cause.** After 1 s, a round of a repair judged by the inventories that had arrived. A relay then reported a lost result, which ends all repairs, and any other member gave up.

**Fix.** If those inventories do not suffice, the round waits 2 s more for the others. A result is lost only if every source has answered or failed.

**Cost.** A repair beside a second, silent failure gives up after up to 3 s instead of 1 s. The rest of a relay's row still waits only 1 s for it, and then fetches the update in the next epoch.

**Tests.** `test_late_inventory_is_no_lost_result` and `test_late_inventory_is_used_if_no_other_suffices` in `tests/repair/`.
