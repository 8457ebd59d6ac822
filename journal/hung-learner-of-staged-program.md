# A hung learner of a staged program was not restarted

**Found by.** The simulator, once its programs had several iterations.

**Symptom.** A group never returned to the epoch.

**Cause.** A restarted rank's first target was below the saved step, which exempted its group from
the hang detection.

**Fix.** The heartbeat says whether the iteration has ended.

**Test.** Seed 174 of `test_quick_seeds_keep_every_promise` showed it.
