# One exporter deleted another's finished export

**Found by.** The model tester `operator`.

**Symptom.** With two exporters in one directory, exports vanished just before they got their names.

**Cause.** The temporary directory's lock was released before its sync and rename, so it looked like a killed
writer's.

**Fix.** The lock is held until after the rename. An empty temporary directory, which its writer has yet to lock, is
left alone.

**Test.** `test_export_that_is_being_synced_survives_another_writer`.
