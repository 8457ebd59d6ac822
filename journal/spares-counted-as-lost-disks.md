# Two spares and one old disk drop a saved step

**Fixed, except for a race.** Release 0.6.0 has it too.

**Found by.** A model, from a lead of the tester who [forked a step through a relaxed limit](disputed-step-kept-spares-idle.md).

**Symptom.** Five groups with `min_replicas=5` and two spares have updates of 8.8 MB. A second service takes over in the same epoch and saves step 9, and the power fails before groups 0 to 2 have the commit.
Machines 3 and 4 stay absent, the first service returns with its log, and machine 0 returns with an undetected copy from step 8. The job saves step 9 again under its id, without a force.
Each of two variants forked on real processes, in one run on this version and one on 0.6.0 (eight network namespaces, six shared cores):

- The programs take 36 s to start, so the pool assigns both spares before any disk can dispute the step.
- The service first recovers beside three current disks, sees no dispute, and assigns both spares. The old disk appears after a second power loss.

The first variant keeps the step with one spare, and without the old disk (one run each). The guarantees exclude one old disk only beside `min_replicas` − 1 empty ones, so from `min_replicas=4` on this breaks P1 and P7.

**Cause.** `is_update_refuted` drops a step that one disk refutes and two further disks lack, since P7 tolerates two lost disks. It counts the spares' empty disks, although the absent machines still have the step.
`_create_limits` allows only one spare during a dispute, but the assignments can precede the dispute.

**Failed attempts.** Both apply only from `min_replicas=4` on, and ran in the simulator.

| Change | Result |
|---|---|
| The pool adds at most one empty disk in every stall. | The second spare stays idle, as in the control that keeps the step. But a job at its minimum no longer replaces two lost machines, even without a dispute, which breaks P5. The control of `test_spares_replace_two_machines_after_an_interrupted_step` fails. |
| `is_update_refuted` counts at most one empty disk, unless `min_replicas` − 1 are empty. | The test below passes. But after an interrupted step and two erased disks the job waits for `recover --force`, which breaks P7. Without the change it resumes. |

**Fix.** The second change applies once a pool's launcher has reported to the service. Pools [already stall](disputed-step-kept-spares-idle.md) in most such cases. It only keeps claims that were dropped before.
Both variants then kept the step on real processes, in one run each. A model reviewer found that a new term of the same process forgot the pool, which is fixed too.

**Cost.** The reports of a spare equal those of an erased disk, so the fix trades this loss for a stall: after an interrupted step that only one nonempty disk lacks, a pool with several empty disks may wait for the absent machines or a force.

**Open.** A group's report does not say that it belongs to a pool. After a power loss, the launchers report before they start their groups. But running groups can reach a new service first, as in a simulated takeover. No run has lost a step that way.
`export --data-dir` knows of no pool either.

**Test.** `tests/pool/test_spare_disks.py` has the second variant, which failed before the fix, and one spare as its control.
