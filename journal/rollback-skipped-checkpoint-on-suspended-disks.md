# A rollback on suspended disks began without a checkpoint of the last saved step

**Found** by simulator seed 59000001114 (`the drained groups do not exit`). It also fails on 7acde37c. The simulator of 0.6.0 has no stop during a rollback, so the seed's pass there shows nothing.

**Symptom.** A stop arrived while the groups loaded a rollback's checkpoint. The last upload failed with `no group can write a checkpoint of step 29` until its timeout.
The step stayed on the data directories, so nothing was lost, but it was neither uploaded nor sealed.

**Cause.** Both groups had had a full disk seconds earlier. Their disks worked again and stored every update, but the backoff of `suspend_storage` lasts at least 30 s.
`start_checkpoint` therefore found no writer, `store_head` reported that no write was running, and the rollback discarded the groups' memory.

**Fix.** `start_checkpoint` already tries suspended disks if groups are leaving, since their memory is about to be lost. It now does the same before a rollback.
It does not while a shortage of space is recorded, because the fork's checkpoint needs that space, and a rollback may be the operator's remedy. A stop in such a rollback still reports that the step is only on the data directories.

**Cost.** Such a rollback first writes one checkpoint, as every other rollback does. A failed write does not block it.

**Tests.** `test_stop_during_a_rollback_uploads_the_last_saved_step[True]` fails without the fix. `test_rollback_on_suspended_disks_completes` shows that a failing write delays no rollback. Nothing was run on real processes.
