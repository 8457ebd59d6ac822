# A disputed step kept spares idle

**Found by.** A model tester, with pools in network namespaces.

**Symptom.** A job that needed two replacement groups waited for good beside spares. Either its service had lost its log, or a power loss had interrupted a step.

**Cause.** While the last step is disputed, the pool adds at most one empty disk, since a recovery drops a step that three disks lack. Every claim with `is_log_missing` counted as disputed, even if all reporting disks had acknowledged it.

**Failed attempt (9e9957f7).** Such a claim was disputed only if a disk of its epoch lacks the acknowledgement, as with the log. Empty disks cannot drop it: it gets no `refuting_group`, and `_has_refuting_copy` needs every disk to be present and not empty. Ignoring the flag altogether was rejected, since a standby with the proposing log could take over, and count that disk together with the empty ones. The two reproductions resume after 8 s (one run each).

**It forked a saved step, and is undone.** The model tester `tester-batch8` showed that in 2 of 2 runs. All disks acknowledged the step, so two spares got positions. After a power loss, one disk returned as an old copy
beside a service with the proposing log, which counted it together with the two empty ones. The argument above had assumed that a disk keeps its acknowledgement. The script passes again, and the stall after a lost log is open.

**Also open.** After an interrupted step, the limit stays. One old disk and two empty ones send the same reports as three disks that never acknowledged the step, so the pool would drop a step that the absent machines may have saved. The spare's `detail` now names a remedy. `resize --min-replicas` was tried as one and failed, since the absent groups must confirm it. A restart of the service with a lower `--min-replicas` and `recover --force` resumed the job in 5 s, under a new id.

**Test.** In `tests/pool/test_idle_spares.py`, `test_claim_without_the_log_is_disputed_even_if_all_disks_acknowledge_it`. The two `test_spares_replace_two_machines_*` are expected failures.
