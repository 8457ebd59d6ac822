# The documents listed bugs as limits

**Found by.** A model that compared the documents of 0.4.0 with the promises. It listed 78 limits that weaken one, and 18 contradictions.

**Cause.** A bug that was hard to fix became a sentence on its subject's page, without a test.

**Fix.** Each limit is now fixed, a known issue of the README, or inherent with a reason on its page. `docs/guarantees.md` repeats no known issue.
A model classified them from the documents, this journal, the tests and parts of the code. It did not repeat the original faults.

**Tests.** The known issues' strict expected failures. This review added `test_group_that_is_paused_beyond_the_last_step_finishes_its_loop`,
`test_single_write_of_one_loop_is_saved_or_refused`,
`test_conflict_outlasts_its_service_while_the_holder_is_absent` and `test_machines_that_were_replaced_from_copies_save_no_step`.
Two rows have none. The missed time limits of large jobs depend on the machine's speed and load, which the simulator does not model.
Slurm keeps the allocation in its own controller, so a simulated Slurm would only show what the test had put into it.

## Lost or forked steps

| Subject | Outcome |
|---|---|
| One old group disk resumes an older history | [Fixed](old-disk-completed-proofs.md). Known issue with several, with empty disks beside it, or with old memory. |
| A recent copy drops the last saved step after 5 s | [Fixed](old-disk-dropped-a-saved-step.md). |
| Two services behind one address fork the job | [Fixed](empty-disks-completed-proofs.md). |
| A forced recovery loses steps and reuses epochs | The reuse is [fixed](forced-recovery-histories.md) by a new job id. The rest is inherent: the operator overrides the proof. |
| A new job after a growth | [Narrowed](new-job-after-a-growth.md); known issue. |
| Fewer than three copies | [Fixed](last-checkpoint-incomplete.md) for a run's last checkpoint. Known issue for staggered drains. Inherent with fewer than three disks. |
| An epoch number is reused after lost disks | [Fixed](empty-disks-completed-proofs.md). The stall that replaces it is a known issue. |
| All directories are deleted and all members die | Inherent: no copy exists. |
| Three lost disks lose a step | Inherent: P7 promises two. |
| A rollback lowers the step | Inherent: the operator asks for it, and the job gets a new id. |
| A fault undoes a resize or rollback before its first step | Inherent: the command confirms it only after that step. |
| Retained checkpoints are deleted without proof | Fixed for [slow disks](slow-disk-deleted-restore-points.md) and [absent chunks](restore-points-deleted-as-missing.md). |
| A run ends during a shrink | Fixed: `resize` returns only after the copies. Until then the removed disks are needed. |
| A takeover with a restored disk | [Fixed](old-disk-completed-proofs.md): it needs the proofs of any recovery. |
| A record is corrupt in both regions | Inherent: a torn write looks the same. It counts as a possibly old disk. |
| NFS, Lustre, and backups of a running job | Inherent: mount options can hide locks, and a copy is not atomic. Both file systems remain untested. |
| Exporting a killed job needs its program | Inherent: the log holds updates, which only that code applies. |
| Skipped periodic exports; no final export on many machines | Inherent: no step waits for an export, and no launcher has all stripes. |

## Wrong results

| Subject | Outcome |
|---|---|
| A flipped bit in an epoch of one group | [Fixed](single-group-saves-flipped-bit.md). Known issue for a stuck bit. |
| A wrong or corrupt gradient is summed | [Fixed](corrupt-gradient-saved.md) once it is stored. Inherent before: only a second computation could reveal it. |
| A single write to the state is undone | [Narrowed](single-write-undone.md); known issue. |
| `on_saved` sees a flipped bit; `state` holds an unsaved step | Inherent: a bit can flip after any checksum, and the computation overlaps the commit. |
| Module attributes and non-persistent buffers are lost | [Refused](module-attribute-trials.md) in most cases, after a [failed attempt](module-attributes-lost.md). |
| A stream differs after 16 items; a dataset is not compared | [Narrowed](stream-differs-after-first-items.md); known issue. Comparing a dataset would need a whole pass. |
| `override_inputs` and exports of 0.1.0 repeat or skip samples | Inherent: the indexes mean other samples, and that export has no record. |
| A failure in the last steps leaves batches | [Fixed](gaps-in-the-last-batches.md). Known issue for a batch that itself fails there. |
| A `GradScaler` overflow consumes its batches | Inherent: it equals a plain loop. |
| Random weights replace a loaded checkpoint | [Known issue](loaded-checkpoint-replaced.md). |
| A shared weight counts twice; unreduced gradients pass | Both fixed: [the norm](shared-weight-counted-twice.md), [the check](unreduced-gradients-pass.md). |
| Disagreeing schedules are overruled | Inherent: all members apply one update, and a rolling restart makes them disagree. |
| The error of `int2` | The bias is [fixed](compression-bias.md). The noise is inherent, and compression is off by default. |
| `jax.device_put` aliases the state | Inherent: updates are in place. |
| The global batch shrinks while a group is down | Inherent without spares, which `--contributors` provides. |
| Callbacks repeat or miss steps; `eval_on_start` | Known issue for a callback's own variables. `eval_on_start` is fixed. |
| Accelerate's own step counter; `clip_grad_norm_` is NaN at first | Known issue for the counter. The mean's norm exists only after the all-reduce. |
| What only the main process writes is lost | [Narrowed](accelerate-removed-main-process.md); known issue. A machine that is down writes nothing to its own disk. |
| The checker passes a state that is equally wrong everywhere | Inherent: it cannot recompute an unknown program. |
| A history of `run` is inconclusive after a long stall | Inherent: nothing records the faults. |

## Stalls, hangs and exits

| Subject | Outcome |
|---|---|
| An overloaded restart with 2,048 groups | Known issue without a test. The removals' [likely cause](reconnect-storm.md#removals) is fixed. |
| The scenario with 1,000 members misses its limit | Known issue without a test. |
| Congestion before Linux 6.15 | [Known issue](congestion-and-long-copies.md). |
| A slow learner never catches up | [Fixed](slow-learner-never-admitted.md). |
| A job below its minimum waits for a long copy | [Known issue](congestion-and-long-copies.md). |
| A new job waits | Known issue for an absent group. Inherent for a named initial state or a tie, where any choice may be wrong. |
| Healthy groups lack a recovery proof | [Narrowed](recoveries-waited-for-unneeded-groups.md); known issue. |
| No takeover with restarted groups | [Narrowed](recoveries-waited-for-unneeded-groups.md); known issue for a bare majority. |
| A service restart during a resize | Known issue if all remaining disks are lost. Without the previous quorum, the others may have saved steps. |
| Removed groups wait for an incomplete restore point | Inherent: absence is no proof of a loss. |
| A superseded service refuses an added group | [Fixed](added-group-refused-by-stale-service.md). |
| Full disks stall the job | Inherent, as P7 requires. [Known issue](small-disk-stall.md) just above the minimum size. |
| A corrupt acknowledgement or an incomplete update | Inherent for the former, since that state may be saved. [Known issue](unsaved-step-blocks-a-resume.md) for the latter. |
| A member starts after the end of its run | [Known issue](processes-outlive-their-run.md). |
| A hang in a first computation lasts 30 minutes | [Fixed](hung-learner.md) once a first computation of the run has ended. Before that, it looks like a compilation. |
| All groups wait for a joiner's stream | [Fixed](joiner-read-stream-in-epoch.md) in a running job. Inherent in a resume: a stream has no random access. |
| All groups wait for an evaluation | Inherent: steps are synchronous, and the program extends the deadline. |
| A warm-up on only some ranks | [Fixed](warm-up-on-some-ranks.md). |
| Readmission backs off, and timeouts grow | Inherent: each failure stalls the others, and congestion looks like a partition. A job below its minimum waits for no backoff. |
| A GIL hold looks unreachable; paced connections yield | Inherent. The hold counts only while both groups wait, and a delay does not show whose bytes cause it. |
| Different processors or versions stall the job | Inherent: P1 requires equal bytes. |
| A non-finite state is saved | Inherent: a correct state may hold infinities. |
| A process exits after 45 s without a service | [Fixed](exit-without-service.md). |
| The launcher gives up after repeated failures | Inherent: restarts cannot repair a program. Counting a [service's](service-restart-revived-crash-count.md), [disk's](full-disk-ended-launcher.md) or [link's](link-outage-ended-launcher.md) fault is fixed. |
| `stall_timeout` has no default | Inherent: one would break P6. |
| An upgrade, a new token or other inputs need a stop | Inherent: all processes must agree on them. |
| No relay for commands; NFS locks; Slurm's allocation | Only members are needed for a step, and the NFS server owns the lock. The allocation is a known issue without a test. |

## Transfers, scale and security

| Subject | Outcome |
|---|---|
| An epoch change aborts transfers | Inherent: the members wait, P4 permits it, and learners keep their chunks. |
| A transfer has no logged end | [Fixed](transfer-without-logged-end.md). |
| An admission or a heal slows steps | Inherent: the learner must reach the saved step, over the members' links. |
| The reference runs are single and small | A limit of the measurements, which `docs/performance.md` states. |
| Memory reaches 2.5 shards | A missed target, in the README's limits. No leak was shown. |
| The simulator's exemptions; Kubernetes without a kubelet | Lost histories now [fail](simulator-exemptions.md). The two other outcomes need a documented cause. The example remains untested with a kubelet. |
| A forged refusal stops processes | Fixed for running ones; known issue for a first connection. |
| Every local user can join a job without a token | [Fixed](other-local-users.md). |
| Unencrypted data | Known issue for the dashboard's credential. Disks and `torch.distributed` are outside the job's connections. |
| Offline guesses; every holder of the token is an operator | Known issue for a guessable token. The rest is inherent in one shared secret. There has been no audit. |
| Traffic is unprotected with encryption off | Inherent: the operator turns it off. |
| A flood delays new connections | Inherent: a client is unknown until its handshake. |
| A loopback dashboard needs no credential | [Fixed](other-local-users.md) for other users. |

## Contradictions

Sixteen had been corrected. Two remained in part: the architecture placed copies by group number and not by host,
and the data page omitted the batches that are pending at the end of a run.
