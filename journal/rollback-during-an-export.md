# A rollback deleted the checkpoint of a running export

The model tester `operator-tools` followed the advice to export before a rollback, with a slow export. The rollback
ignored its lease and deleted the only copy of the newest weights.

A rollback now waits for the exports that were running when it was requested, while the job trains on. It is dropped if
its command ends first. Keeping the files was rejected, because retention names files by step, and the fork reuses those
steps. An export that starts after the request is not awaited. Test: `test_rollback_waits_for_a_running_export`.
