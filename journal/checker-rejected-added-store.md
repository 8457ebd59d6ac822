# The checker rejected a job that was given a store

**Found by.** The model tester `uploads` (wrong-5). `check` reported a violation of P6 for the epoch that records a job's first witness.

**Cause.** The rule that an epoch needs a reason did not read `job.store`.

**Fix.** An epoch whose record has other store settings than its predecessor's has a reason. The rule compares the records, and does not trust the cause's text.

**Test.** `tests/uploads/test_checked_history.py` failed without the fix. It also removes the settings from the history, and then requires the violation.
