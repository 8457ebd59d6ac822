# A run ended without its final export

**Found by.** The model testers `launcher` and `operator`.

**Symptom.** No `final-step-N` after a restart of the service, a drain of all groups, or a signal
during a rollback.

**Cause.** The export needed a live status that said finished. A rollback discarded the head's
memory without a checkpoint.

**Fix.** A launcher of the whole job always exports, and reads the step from the disks if the
service does not know it. A rollback first stores the head.

**Cost.** One checkpoint for each rollback.

**Test.** `test_final_export_is_written_*`, and `head-has-a-checkpoint-while-a-rollback-loads` in
`tests/scenarios/test_runs.py`.
