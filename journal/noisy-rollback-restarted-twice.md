# A rollback restarted a noisy program twice

**Found by.** The model tester `adapter` (program-5).

**Cause.** Only a new process stores its first repetition, so the restart of a process that has trained gains nothing.

**Fix.** A new job's check now meets the noise before step 1, and stores that verdict. A program whose noise begins later still restarts twice.
Accepting noise in a process that has trained would also accept a generator that is seeded once, so the extra restart stays.

**Test.** `tests/member/test_noisy_rollback.py`, whose later noise is an expected failure.
