# `final-step-60` held step 20

**Found by.** A model tester.

**Symptom.** A finished job that was repeated on old disks resumed from its upload, and exported the step of those disks under the upload's number.

**Cause.** The launcher used the disks if they had any step.

**Fix.** It takes the disks or the upload, whichever has the step and the checksums that the service reports. It writes to a hidden name, and renames the export after comparing its job id, step and checksums.

**Test.** `test_final_export_of_a_job_on_old_disks_has_the_uploaded_step`.
