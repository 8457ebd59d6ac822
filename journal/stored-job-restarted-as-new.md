# A stored job restarted as a new one

Model testers found four ways in which a service took a stored job for none, or another job for its own.

| Trigger | Cause | Fix |
|---|---|---|
| Empty machines of a pool boot before the job's spare. | A machine's job id never reached the recovery. | The service creates no job while a machine reports a job id, and gives up one that has no epoch yet. |
| The mount of a `file://` store is absent. | A missing directory was listed as an empty one, and all parents were created. | The URL's parent directory must exist. |
| The store is restored without `index/`, as documented. The new job then deleted the uploads. | Only the index named uploads. | Each upload has its record beside its chunks, and the index is rebuilt from them. Uploads without a record block a new job, and are never deleted. |
| A second experiment has the first one's URL. It resumed that job, and deleted its last upload. | Empty disks accepted any sealed upload. | Without a disk or a log, the service needs the job's run id. |

The index is rebuilt by the service's worker, so the state machine sees only an ordinary unsealed index with another id. A state for "uploads without an index" would have needed a branch in every user of the index.

A growth also needs a service with `--groups` of at least 3, since a false `--service-command-updated` otherwise let one lost machine start a new job.

**Cost.** An upload needs two more requests. A resubmitted scheduler job needs `--run-id`.

**Still open.** If the URL's parent is the mount point itself, the absent mount is an existing empty directory, exactly like the parent of a new store. Reading `/etc/fstab` would miss automounts and containers.
A pool without a store cannot know of a job whose machines all return after the new job's first epoch.

**Tests.** `tests/pool/test_stored_jobs.py`, `tests/uploads/test_rebuilding.py`, `tests/scenarios/test_store_identity.py` and `test_growth_declaration.py`.
