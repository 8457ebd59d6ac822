# A checksum that all groups acknowledged was replaced

**Partly overturned.** One acknowledgement now binds the checksum, so confirmations are no longer counted: see [the later decision](restarted-disks-without-the-log.md).

The model tester `known` restarted a job with another `apply_update` and an empty service log. The last saved
step got another checksum, since any two agreeing groups could overrule a claim of several groups.

A claim now records that two reported acknowledgements agree, and then binds every epoch. The job stalls until
the program is restored or `recover --force` drops the step.

**Late reports.** The model tester `force-check` showed the same with two groups, a standby and real processes. One report completed the
recovery's proof, and only the reports of that instant could confirm a claim. A claim now names its first `acknowledging_group`, also in
the epoch record, and the report of any other group with that result confirms it. The field is optional, so older records are read unchanged.
The stall reason names both remedies.

**A restart during that stall** created a second claim from the rejected acknowledgements, so that not even the restored program could save the step.
A confirmed claim in an epoch's record now binds that epoch until the next one, even if it is refuted. The commit, the recovery and the export
all apply `can_epoch_save`.

**Open.** A single surviving acknowledgement can still be overruled by two groups, if the other members of its epoch are absent or have lost
their disks. The reports are then the same as after a flipped bit in an unsaved step, which must not stall the job
(`corrupt-acknowledgement-is-outvoted`). Only a commit that is synced before `on_saved`, at the cost of one more sync per step, would tell them apart.
An epoch of one group never overrules a claim.

Tests: `tests/protocol/test_confirmed_claims.py`, `tests/scenarios/test_commit_messages.py`, `tests/scenarios/test_late_acknowledgements.py`.
