# An admitted old disk dropped a saved step

The model tester `copy-check` cut the power of six groups, restored one disk to the previous step with `rsync --inplace`, and kept two
holders absent. The job stalled correctly, but after a service restart it saved the last step again with another checksum.
In the simulator, a crash of the restored group under its launcher had the same result.

**Cause.** The stalled epoch admitted the old disk, so its next report had `has_current_disk`. Its missing acknowledgement then
refuted the claim alone, although that flag covers only the writes since the admission.

**Fix.** `refute_claims` treats a disk as possibly old for every claim from before its `member_epoch`. A disk that was current
for such a claim has already refuted it with the report that preceded its admission, so no other stall is added.

**Rejected.** Keeping only a claim whose `refuting_group` is that group relies on every earlier report having been recorded there.

**Other uses.** `_lacks_retained_step` had the same mistake, so two admitted old disks dropped a step with a retained checkpoint.
The same rule alone did not fix that, because the first recovery removes the step from the lists of retained checkpoints.
`Claim.is_retained`, a field with a default in record format 3, keeps that evidence in the next epoch record. It is still lost
if the lists are rewritten and the service restarts before that epoch starts, which leaves the known issue of two old disks.
The proofs and the cold start read the flag only to rule out history after the admitting epoch. An export
treats all disks as possibly old.

**Failed attempt.** The model tester `witness-check` showed that remaining loss with nine groups, whose two old disks reported only after a
service restart. Setting `is_retained` in every recovery, before any old disk reports, still lost the step in both runs, since only an epoch
record stores a claim. The change was not kept. The expected failure is `test_two_old_disks_that_report_after_the_recovery_drop_no_retained_step`.

**Tests.** `admitted-old-disk-refutes-no-step`, `admitted-old-disk-reconnects` and `admitted-old-disks-lack-a-retained-step`
in `tests/scenarios/recovery/`.

Simulator seed 1280440 shows the known issue of two old disks: a power loss takes the commit of step 1, and two groups return on old copies.
