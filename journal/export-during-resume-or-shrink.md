# An export failed during a resume or a shrink

**Found by.** The model tester `operator`.

**Symptom.** `export` exited with 5, although the job trained on.

**Cause.** The service granted the last saved step before any group held it, so no checkpoint of it was written. A
shrink released groups whose stripes a running export needed.

**Fix.** A grant waits until its step is or will be stored. Removed groups stay while an export from before the resize
runs.

**Cost.** An export of a job whose last step cannot be rebuilt now ends with its timeout.

**Test.** `test_export_during_a_resume_is_granted_a_step_that_has_a_checkpoint` and
`test_shrink_keeps_the_holders_of_a_running_export`.
