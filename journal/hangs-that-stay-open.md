# Hangs and waits that stay open

A model fixer reviewed these rows of the known issues. Each has a strict expected failure. A shorter timeout was rejected wherever a healthy group sends the same heartbeats as a hung one.

| Case | Why it stays | How the remedy was run |
|---|---|---|
| All groups hang in their first computation after a planned stop. | The next command may compile for minutes. The bound from the previous run [killed such programs](resumed-first-computation-killed.md), and the service cannot identify a program. | Real processes: the launcher exited 21 s after SIGTERM, and the repeated command finished. |
| A first start hangs before its Replica. | It may download a model, and a kill may discard that download. | Real processes: the restarted launcher finished. |
| Hangs in first computations cost 40 s and then 80 s. | A cap on the doubling would kill a healthy computation beyond the cap forever. | Simulator, 3 groups with a minimum of 1: two steps in 60 s. That is only a partial remedy, since 16 hung batches also reach the other groups. |
| A healthy first computation is killed until its doubled limit suffices. | A longer limit would lengthen the previous case, which already misses P5. | Real processes: 100 s inside `extend_deadline` after a crash were not killed. |
| After a computation of over 6 s, a job-wide hang takes over 60 s. | A cap would restart all groups whenever a periodic evaluation grows beyond it. | The expected failure's simulator run, with a restart of the members. |
| A hang beside Accelerate's barrier costs 40 s. | A main process that writes a file [looks the same](accelerate-hang-before-main-check.md). | The test's control omits the read. |
| A partition passes the probes. | Each epoch reveals only one center's links. Probes on the data's path would change the detector, which needs runs at scale. | The test's control stops the minority. |
| A link loses only large packets, and its group is removed as hung. | The same: the probes are small. | Only the test's control, in which no packet is lost. No real MTU was changed. |
| A stream without a cursor is read from its start. | There is no position to save. | The tests of stateful streams. |
| A member advertises loopback before a `localhost` service starts. | A job of one machine works that way. A public port would expose it, and a failure at the service's start would end it. | The test's control, and `test_member_beside_a_public_service_advertises_its_interface`. |
| A lost, partitioned service's transfers have no logged end. | No remaining process knows their ids. The new term's `TransferFence` aborts them. | None is needed. |
| Disks just below the documented size stall the job. | The reserve needs that space, and the documents state it. | The other tests of `test_space_reserve.py`. |
| A rollback waits for the export of a crashing group. | That export [may be the only copy](rollback-waits-for-crashing-groups-export.md) of the discarded steps. | The test's control has no export. |
| The next run repeats a slow last checkpoint. | See [the deadline](checkpoint-write-deadline.md). | The test's control has a faster disk. |
| A `cp -al` backup cannot be exported beside its running job. | The shared lock is the only sign that the two share files that the job still writes. | The test's control exports a copy. |
