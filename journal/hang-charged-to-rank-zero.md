# A hang was charged to the host of rank 0

Known from the documents. A leader's heartbeat had only the longest busy time of its ranks. It now names the rank, if only one
is busy. Ranks that wait for it in the program's own collective look equally busy, so that incident still has no rank.
Test: `tests/monitoring/test_known_misreports.py`.
