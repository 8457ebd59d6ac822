# A range of 300 bad batches was never quarantined

**Found by.** A model tester.

**Symptom.** The job stalled for good, and retried the same two dozen batches.

**Cause.** After 16 failures in one step, the state counted as faulty. The suspects were forgotten and returned to
the front of the pool.

**Withdrawn attempt.** With the quarantine's capacity as that limit, all 300 batches were quarantined. But a state that was
not finite for 60 s then passed over hundreds of good batches, and the job [ended without them](rejected-batches-left-pending.md).
A stall is the smaller harm. A fix must bound the pending batches by the whole run, whose end the service does not know.

**Test.** The expected failure `test_range_of_bad_batches_is_quarantined`.
