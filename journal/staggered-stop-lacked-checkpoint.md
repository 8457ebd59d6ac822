# A staggered stop without a store lacked its checkpoint

**Found by.** A model tester. Release 0.6.0 has it too.

**Symptom.** The launcher with the service got SIGTERM 5 s before the others. No launcher logged an error, and a resume with a changed `apply_update` failed with `ReplayMismatchError`.

**Cause.** A launcher stored the last step before its service's exit only for a job with a store. Without a service, only groups whose loop had ended were checked for a checkpoint.

**Fix.** Both now apply to every signalled launcher. That was not enough with standbys: only the exiting standby's log named the checkpoint, since the groups get no `Release`.
The service now repeats their exclusion with the amended commit, and they store its checkpoint.

**Cost.** Such a launcher exits after the handover or the checkpoint. A separate `serve` without a store still exits at once, so that its restart costs no epoch. The launchers then log the unknown checkpoint.

**Test.** `tests/launcher/test_postcondition.py`, and `test_shutdown_records_the_last_checkpoint_on_the_groups`.
