# `export --job-id` accepted any job of the lineage

**Found by.** The model tester `operator-tools`.

**Symptom.** After a rollback, both `ID` and `ID-r999` exported `ID-r2`.

**Cause.** Only the handshake checked the id, and it compares lineages.

**Fix.** A single export compares the granted id. Periodic exports still follow rollbacks.

**Test.** `test_single_export_refuses_another_job_of_the_lineage`.
