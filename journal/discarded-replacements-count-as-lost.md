# The original disks do not resume after their replacements are discarded

**Found by.** The README listed it without a finder. The model fixer `missing-failures` reproduced it in the simulator.

**Symptom.** Two of three groups start on empty machines, and the job stalls. Both return to their original disks, and the service
restarts. All three disks and the log are intact, but the job waits for `recover --force`, which keeps every saved step.

**Cause.** The service had proposed an epoch with the replacements, and the third group had synced it. The restarted service cannot
tell whether that epoch started. The proposal marks the original disks as replaced, so their reports do not refute it.

**Open.** No fix was attempted.

**Test.** The expected failure is `test_original_disks_resume_after_their_replacements_are_discarded` in `tests/scenarios/test_required_stalls.py`.
