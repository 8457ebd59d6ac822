# A host that stalled the job had no faults

A model tester froze one host five times in a job at its minimum. Such a job stalls and removes nobody, and only removals
counted. `rank_hosts` now counts each step at which a host caused a stall without a fault.
Test: `tests/monitoring/test_known_misreports.py`.
