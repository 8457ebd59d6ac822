# A stop that waited for min_epochs ended every later run

**Found by.** The model tester `frameworks-check`.

**Symptom.** After such an early stop, a run with more epochs trained nothing and exited with 0.

**Cause.** The pending stop was a saved flag that nothing cleared.

**Fix.** It is saved with its run's number and the step at which it takes effect. A later run keeps it only while that step is ahead.

**Cost.** A rerun of the unchanged script trains on, unless its callbacks stop it again.

**Test.** `test_deferred_stop_ends_only_one_run`.
