# DiLoCo's attribute trial blamed a cache for other batches

**Found by.** A model tester of the frameworks. 0.6.0 was correct.

**Symptom.** A program with its own batch generator and a lazily cached mask was refused in outer step 2.

**Cause.** A trial assumed that a repeated step has the same result. DiLoCo has no warm-up check that shows this.

**Fix.** A differing trial is [repeated to measure the program's noise](stale-read-trials.md), which includes the effect of other batches.

**Cost.** The repetitions consume batches of the program's generator.

**Test.** `test_cache_is_accepted_if_the_batches_are_not_reproducible`.
