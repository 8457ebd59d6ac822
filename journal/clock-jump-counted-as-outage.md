# A jump of the clock counted as an outage

Row wrong-5, found by a model tester on separate machines. The service's clock was set an hour forward, and after a restart of 3 s the status showed a stall of an hour.

A service converts its monotonic time with the offset of its start, and its successor measured the outage from that mark with the new clock. The recorder now adds the clock's jump to the mark that it writes.
A jump while no service runs cannot be told from an outage.

Test: `tests/monitoring/test_clock_jump.py`. It replaces an expected failure that gave the tracker two offsets, and so bypassed the file.
