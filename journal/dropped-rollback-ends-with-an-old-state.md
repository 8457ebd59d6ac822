# A loop ends with the state of a dropped rollback (open)

In seed 1018244, a trainer was blocked while the installation of a rollback's checkpoint waited for it. A stop dropped the rollback,
and that loop ended at the saved step with another state.

**Likely cause.** The next heal finds the saved step still installed and ends at once, and the aborted heal's installation runs after it.
The simulator models heals, so real processes may differ. No fix was tried.

**Test.** An expected failure in `tests/scenarios/test_known_dropped_rollback.py`.
