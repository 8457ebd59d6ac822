# An export never learned of groups that reported after its grant

**Found by.** The model tester `restore-check`.

**Symptom.** `run --export-dir` was repeated on a finished job. The groups waited 60 s in their close, and the export failed
with "no source has the manifest".

**Cause.** The export got its lease before any group had reported. Only a new epoch renewed its sources, and none started.

**Fix.** The service renews the leases after a report.

**Test.** `tests/scenarios/test_export_sources.py`.
