# A member's early signal ended the sibling launcher

The model fixer `pool2` saw `test_signal_to_a_member_ends_only_its_own_launcher` fail once under load. The signal drained the group 0.2 s after its first epoch, and the other launcher did not wait for a replacement.

**Cause.** The launcher looked for an eviction only if a status had shown its group as connected, and none had yet.

**Fix.** A release in the program file also suffices, if the status names a signal to another launcher's rank.

**Test.** `test_signal_before_the_first_status_evicts_only_the_sibling` in `tests/launcher/test_foreign_faults.py`.
