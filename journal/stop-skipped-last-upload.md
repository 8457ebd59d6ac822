# An orderly stop skipped its last upload

**Found by.** A model tester.

**Symptom.** The newest upload had step 1 of about 100, and no launcher logged an error.

**Causes and fixes.**

| Trigger | Cause | Fix |
|---|---|---|
| The launchers get SIGTERM seconds apart. | The service was stopped after 2 s, and the other groups left without one. | A signalled service of a job with a store hands over to a standby. If none takes over, it holds the next step boundary, and uploads and seals that step beside the connected groups. |
| A stop during a rollback's load. | No group held the head, so nothing waited. | The holders upload the parent's checkpoint, which precedes each rollback, from their disks. |
| A finished job gets another URL, or its store was emptied. | Only an epoch removes a witness, and none follows a stop. | A stopped job uses the configured URL, and creates an index there. It cannot seal that index, since its disks would not read it, and the launcher says so. |
| An outage of 3 s. | Three attempts, without a backoff. | Attempts repeat until they have failed for 60 s, or for a longer `--close-timeout`. |

**Rejected.** Keeping a signalled service for a fixed time only moves the gap that loses the upload. Draining the other groups would end healthy launchers.

**Cost.** A signalled service without a standby exits only after an upload, and its successor changes the epoch once and needs the store. A store that refuses all requests delays the error by 60 s.

**Test.** `tests/scenarios/test_last_upload.py`, `test_interrupted_stops.py`, `tests/launcher/test_postcondition.py`, and the simulator's seeds from 59,000,000,000.

**A standby that is signalled too.** The model tester `tester-store` stopped `serve`, and its standby 1 to 2 s later. The service still listed the standby, and both exited without an upload.
A signalled service now asks its standbys before it relies on them, and a signalled standby whose service does not answer waits up to 10 s for its takeover. If both ask within the few
milliseconds before each other's exit, they can still miss each other; the launchers then report the step as not uploaded. Test: `tests/launcher/test_service_handover.py`.

**A cost, which is open.** The same tester found that SIGTERM to a service without a standby, during an outage of the store, stalls the job until the store returns, where 0.6.0 resumed.
The shutdown ends the epoch, so the next recovery needs the witness. Skipping the shutdown in an outage would bring back the lost upload, so it stays. Training on until the store has answered would avoid both, and is not built.
