# A range of 300 bad batches was never quarantined

**Found by.** A model tester.

**Symptom.** The job stalled for good, and retried the same two dozen batches.

**Cause.** After 16 failures in one step, the state counted as faulty. The suspects were forgotten and returned to
the front of the pool.

**Fix.** That limit is now the quarantine's capacity, a fifth of the issued batches or 10,000, and the retries back
off only after as many failures. A diverged state therefore tries that many batches before it slows down. It still
quarantines none.

**Tests.** `tests/scenarios/batches/range-of-bad-batches.txt`.
