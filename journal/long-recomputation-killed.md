# A group that repeated a long computation was killed as hung

**Found by.** The model tester `progress-check`.

**Symptom.** With 36 s computations, one crash led to up to eight kills of healthy groups.

**Cause.** Other groups kept their gradients and waited for the whole computation, which exceeded the progress
timeout.

**Fix.** An awaited group also gets two of the job's slowest computations.

**Cost.** A hang in a job with computations of over 15 s stalls it longer.

**Test.** `test_awaited_group_may_take_two_of_the_jobs_long_computations`.
