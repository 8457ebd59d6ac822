# A superseded service confirmed a resize

The model tester `history-check` asked an isolated service for the size that it still knew, after its successor had changed it.
A request that was already in effect was confirmed by an earlier step. It now needs a later one, unless the run has ended.
The same tester read that `--take-over` ignored a working service, which a standby now refuses.
Tests: `tests/scenarios/test_stale_views.py`.

A model tester read that such a request blocked every other operation during a stall. Another valid operation now replaces it.
