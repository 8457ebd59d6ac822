# A resume waited 30 s before it started its copy

**Found by** a model tester on a cluster (limit-1): 256 x 8 with 8 absent groups saved its next step 98 s after the power had returned. `speed/resume-waits-before-copy` showed 73 to 75 s with 8 groups and a 40 s copy.

**Cause.** If all reporters have restarted, the recovery stays incomplete for 30 s although it has a proof. Transfers opened only after it.

## Options

| Option | Verdict |
|---|---|
| Complete the recovery, and delay only the first epoch (the prototype in `speed/`). | Rejected. The recovered service logs the head, publishes restore points without those above it, has checkpoints written and deleted, grants exports and ends loops. A late acknowledgement is ignored. |
| Complete the recovery, gate everything but heals, and repeat it for newer reports (R2's prototype). | Rejected after reading. About 45 uses of `is_recovered` and all message handlers would have to opt out, and each later one too. A heal to the final step still ends the program's loop on an old history, and a heal binds an empty disk, which changes `has_empty_rank` and `job_id` in later reports. |
| Heal in a provisional term, and raise the term at the end of the wait. | Rejected. Every staggered start would pay a reconnection of all groups, and the new proof could lack a report that the old term had. |
| Keep the recovery incomplete, and let only the transfers see a provisional head. | **Chosen.** |

`quorum/failover/provisional_heals.py` swaps the provisional history in only around the calls to the transfers. The recovery's inputs, rules and time are unchanged, so there is nothing to repeat: a late report is an ordinary report.
That is R2's aim with a stronger guarantee than R2's wording. The conditions for a provisional heal are these:

- All ranks' disks are bound to the job, since `bind_job` is a heal's only durable write. An empty disk heals after the wait.
- The group's loop has a later step and the same stage, so the program never sees the provisional state outside `apply_update`.
- The snapshot is chosen without `select_snapshot`, which may start a checkpoint. A failed transfer marks no snapshot as failed.
- The answer to a report makes a leader send its pending stop or drain, which an incomplete recovery would drop for good. The service closes such a session, and the group waits as before.

## A pool waited twice

With one surviving disk, the pool kept the vacancies for 30 s, and then filled only `min_replicas` positions. Their reports restarted the service's 30 s for absent disks.
If the pool has a disk of the job, that wait now counts from the last report of a disk. `records/pool-resume-waits-twice` takes 35 s instead of about 70 s.

## Results

`speed/resume-waits-before-copy` has 8 real members on one machine, of which 1 is absent, a 40 s copy and a computation of 0.5 s. These runs alternated on 3 cores that tests also loaded.

| Version | Seconds to a new saved step |
|---|---|
| 0.6.0 | 78.3, 78.5, 76.0 |
| Now | 45.9, 48.6, 44.9 |

A pool of 16 real launchers (8 x 2 on 2 cores, one group absent, a copy of about 25 s) took 47.2 s in one run, and its history passed the checker. Its launchers needed 12.5 s for a proof, the wait ended 30 s later, and
the removal of the absent group took another 3 s. Groups for which a term has waited now get no grace period, which leaves 0.5 s of that.

**Tests.** `testing/simulator/cold_start_checks.py` checks every effect of a waiting service in all seeds and scenarios. `tests/scenarios/test_provisional_heals.py` has late steps, a late acknowledgement, an export, a drain, a stop and a force during the wait.

**Cost.** A small state still waits 30 s. With a lost log, the adoption aborts the transfers once, and the learners keep their data.

The warm-ups that follow the copy have [their own entry](resume-step-repeats-its-warmup.md).
