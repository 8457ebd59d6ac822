# The status said "training" while no step could be saved

The model tester `launcher` cut all links between members, and 47 of 47 samples said "training". `find_stall` had no case
for failed links, and its test for an overdue step restarted with each epoch, which also hid loops of hangs and crashes.

The stall kinds `failed_links` and `repeated_failures` now last until a step is saved. After a failure, a step is overdue
by the time since the last commit. The page's timer covers adjacent stalls of different kinds. The cost is that the first
successful attempt after such a loop is still shown as stalled. Tests: `tests/scenarios/test_partitions.py`,
`tests/scenarios/membership/crash-loop.txt` and `tests/monitoring/test_stall_views.py`.
