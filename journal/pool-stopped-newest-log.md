# The pool stopped the standby with the newest log

**Found by** a model tester (stall-1). A standby took over and started an epoch. `serve` then returned without a new epoch, so the pool had one standby too many, and stopped that one. After a power loss with one absent group, the recovery needed its log.

**Fix.** The pool stops no standby until the active service's log has proposed the current epoch. A new epoch in every term would also do, but would abort a step in every takeover.

**Cost.** A surplus standby, or that of a cordoned spare, runs until the next epoch.

**Test.** `test_surplus_standby_runs_while_it_may_have_the_newest_log`.
