# A signal in a long step leaves no final export

**Found by.** The model tester `fifth-operator`.

**Symptom.** SIGINT at the start of a 12 s step left no `final-step-N`, which the docs promised without a condition.

**Cause.** The launcher kills its members after `--drain-timeout`, before the last checkpoint. Without the program's
`apply_update`, it cannot replay the steps since the previous one.

**Status.** Open, with no fix attempted: a longer wait would break the promised timeout, and an export of the previous
checkpoint is not the final step. No saved step is lost. The docs and the README state the condition.

**Test.** The expected failure in `tests/launcher/test_drain_timeout.py`.
