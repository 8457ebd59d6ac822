# A service with a slow disk admitted no learner

The model tester `service` delayed the service's syncs by 2.5 s, and saw 14 expired holds and no admission in 150 s. A
hold's deadline was set before its commit was synced, so it had passed when the learner was told of that commit.

The timer now starts at the first advance after the commit. The cost is that a hold can last one sync longer. Test:
`test_hold_starts_after_the_sync_of_its_commit` in `tests/scenarios/test_slow_admission.py`.
