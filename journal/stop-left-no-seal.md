# An orderly stop left no seal

**Found by.** A model tester.

**Symptom.** The last step was uploaded, but on empty disks the job stalled with `has not stopped in order`.

**Cause.** The service had exited before the last group left, or the seal's write had failed three times in 2 s. Groups that repeated their command beside a running service could not confirm the stop, since their disks might be copies.

**Fix.** The first two are those of [the last upload](stop-skipped-last-upload.md). The groups now confirm the stop before the upload, and that confirmation lasts for the epoch.
If none has confirmed and a quorum has restarted, the service repeats its recovery in a new term, as a restart would. A missing seal is an error.

**Still open.** An index that no epoch names cannot be sealed. That concerns a job that gets a URL with at most one step left.

**Test.** `test_seal_is_retried_and_its_absence_is_reported`, `test_repeated_command_seals_beside_a_running_service`, `test_shutdown_seals_the_last_step_beside_connected_groups`.
