# A job continued from old disks although its store had later steps

A model tester restored backups beside a store. The job then finished without an upload, saved steps under a seal, or saved a sealed step again under the same id.

| Cause | Fix |
|---|---|
| An upload counted as the head's if its step number was not lower. | Its checksums must be equal. A running job that finds an upload which its history lacks repeats the recovery, and stalls. |
| The recovery read the index only if the epoch named a witness. | Restarted groups also wait for the store of the options, or for up to 10 s with `--no-witness`. |
| One missing commit was allowed for, even if no disk had acknowledged that step. | The disks must have acknowledged the upload's update. |
| `--allow-upload-rollback` ignored directories on other groups' machines. | It waits while a machine reports one. |
| A force with another URL adopted the epoch in the old index. | It takes only the generation from there. |
| A force could leave a seal in an unreachable store, from which empty disks later resumed. | That force is refused, unless the service has another URL or `none`. |

A job that finds the other history could take a new id and carry on. It stalls instead, since its retention would delete the uploads, which may be the only copies of the real history.

**Cost.** A job that gets its first URL waits for the store. During an outage of the store, a force needs a restart of the service.

**Still open.** With `--no-witness` and an unreachable store, undetected copies save steps under the old id until the store answers.

**Tests.** `tests/scenarios/test_store_identity.py`. The simulator's rule that no step follows a seal no longer exempts forced recoveries.
