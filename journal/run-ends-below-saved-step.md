# A resumed run ended below the last saved step

**Found by.** The model tester `core-record`.

**Symptom.** After a power loss and a lost service disk, a run with a low final step ended on step
9, although step 10 was saved.

**Cause.** Only acknowledgements recorded step 10. No group had steps left, so no epoch saved it
again.

**Fix.** No iteration ends below an adopted step that has claims, and its groups are admitted for
it.

**Cost.** Such a run needs `min_replicas` groups.

**Test.** `test_resumed_run_ends_on_a_step_that_only_acknowledgements_record`.
