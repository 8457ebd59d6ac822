# A signal in a long step leaves no final export

**Found by.** The model tester `fifth-operator`.

**Symptom.** SIGINT at the start of a 12 s step left no `final-step-N`, which the docs promised without a condition.

**Cause.** The launcher kills its members after `--drain-timeout`, before the last checkpoint. Without the program's
`apply_update`, it cannot replay the steps since the previous one.

**A long checkpoint.** The timeout repeats while a file in a member's `checkpoints/` changes. The writer also updates the file's time
with each range that it syncs, since its writes may end long before. Files need no new message, and work without the service.
The extensions cover at most three saved steps, or a group that keeps training would never be killed.
Test: `tests/launcher/test_drain_extension.py`.

**A long step.** This remains open, since a step shows no progress: a longer wait would break the promised timeout, and an export of the previous
checkpoint is not the final step. No saved step is lost. The docs and the README state the condition.

**Test.** The expected failure in `tests/launcher/test_drain_timeout.py`.
