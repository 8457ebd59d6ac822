# A negative duration crashed the service

A run of the suite on a loaded machine found it: a Trainer's job lost its service to `ValueError: math domain error` in the detection of stragglers. Release 0.6.0 has the same code.

The frameworks exclude some time from a computation by moving its start. Two enclosing exclusions moved it twice, which can give a negative duration, whose logarithm the service took.
That this nesting caused the one crash follows from the code, since no record has the durations. An exclusion now counts once, and the service samples only positive durations.

Test: `tests/frameworks/test_excluded_time.py`.
