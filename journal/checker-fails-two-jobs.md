# The checker failed two correct jobs in one directory

A model tester recorded two jobs below one directory, and `check` reported their different steps as violations. The files
cannot tell two jobs from one that restarted from step 0, so `check` now exits with 2 and names both possibilities. A test
cluster has exactly one fault log, and a second job still fails it. Test: `tests/checker/test_known_verdicts.py`.

Files that are all truncated still pass. They are exactly what a power loss at that time leaves, so no rule can fail one and
pass the other.
