# A range of 300 bad batches was never quarantined

**Found by.** A model tester.

**Symptom.** The job stalled for good, and retried the same two dozen batches.

**Cause.** After 16 failures in one step, the state counted as faulty. The suspects were forgotten and returned to
the front of the pool.

**Fix.** That limit is now the quarantine's capacity, a fifth of the issued batches or 10,000, and the retries back
off only after as many failures. A diverged state therefore tries that many batches before it slows down. It still
quarantines none.

**Still open.** A batch that fails in the last steps stays pending. A quarantine needs attempts in three steps that
other batches complete, since a faulty state would otherwise quarantine good data, and no such step is left. No fix
was attempted.

**Tests.** `tests/scenarios/batches/range-of-bad-batches.txt`, and the expected failure
`test_batch_that_fails_in_the_last_step_is_quarantined`.
