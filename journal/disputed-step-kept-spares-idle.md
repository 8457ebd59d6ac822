# A disputed step kept spares idle

**Found by.** A model tester, with pools in network namespaces.

**Symptom.** A job that needed two replacement groups waited for good beside spares. Either its service had lost its log, or a power loss had interrupted a step.

**Cause.** While the last step is disputed, the pool adds at most one empty disk, since a recovery drops a step that three disks lack. Every claim with `is_log_missing` counted as disputed, even if all reporting disks had acknowledged it.

**Fix.** Such a claim is disputed only if a disk of its epoch lacks the acknowledgement, as with the log. Empty disks cannot drop it: it gets no `refuting_group`, and `_has_refuting_copy` needs every disk to be present and not empty. Ignoring the flag altogether was rejected, since a standby with the proposing log could take over, and count that disk together with the empty ones. The two reproductions resume after 8 s (one run each).

**Open.** After an interrupted step, the limit stays. One old disk and two empty ones send the same reports as three disks that never acknowledged the step, so the pool would drop a step that the absent machines may have saved. The spare's `detail` now names a remedy. `resize --min-replicas` was tried as one and failed, since the absent groups must confirm it. A restart of the service with a lower `--min-replicas` and `recover --force` resumed the job in 5 s, under a new id.

**Test.** In `tests/pool/test_idle_spares.py`, `test_spares_replace_two_machines_that_are_lost_with_the_log` and `test_claim_without_the_log_is_disputed_if_a_disk_lacks_its_acknowledgement`. `test_spares_replace_two_machines_after_an_interrupted_step` is an expected failure.
