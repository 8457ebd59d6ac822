# A killed group was shown as finished

A model tester saw it on the page. A restarted service knows no departures, so every absent group of an ended run was shown
as `finished`. The stored roster now names the groups that were absent before the end.
Test: `tests/monitoring/test_known_misreports.py`.
