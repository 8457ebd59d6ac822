# Exports of an abandoned history were taken for current ones

**Found by.** The model tester `operator`.

**Symptom.** After a backup was restored and the job repeated, `run` exited with 0 and `final-step-150` had the
first run's weights. New periodic exports were deleted at once.

**Cause.** An existing export was identified by job id and step, which a restored job repeats. The retention kept
the highest steps.

**Fix.** An export with the same job and step but other checksums is renamed to `abandoned-*`, since it may be the
only copy of that state. The retention ignores exports of later steps than the one just written.

**Remainder.** An abandoned export of a step that the repeated run does not export keeps its name. A later step
alone proves nothing, since a second exporter may have been granted a newer snapshot.

**Test.** `tests/launcher/test_restored_backup.py`, and
`test_exports_of_an_abandoned_history_displace_no_new_export`.
