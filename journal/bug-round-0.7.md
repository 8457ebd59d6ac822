# The state of the bug round for 0.7.0

Rows are those of BUGS.md. "Fixed" includes a refusal that comes before the damage. Each bug's own entry has its cause, its test and its failed attempts.
All testers and reviewers are models. A *tested* fix had a new tester for about 30 minutes, on a saturated machine.

## After session 4

This section replaces the later ones where they differ. **The version is 0.7.0,** with three stored jobs, and the costs are in the changelog. No stored format changed in this session.
The round has not reached its goal: losses and wrong results with a fix left to try remain, and the last tester found new bugs. The [known issues](../docs/known-issues.md) list them.

### The final check

| Check | Code | Result |
|---|---|---|
| `run.py`, the scripts of BUGS.md | 5e57a139 | 139 of 142. The other three fail in their setup, and their ports pass on 8973bdbc. |
| `run.py`, the scripts of EARLIER.md | 5e57a139 | 212 of 220. Five fail as on 0.6.0, and two need ports, which pass. `trainer-best-missing-on-local-disk` expects the exit code 0 that wrong-3 (K38) has replaced by 8. |
| The rows loss-9, loss-12, stall-1 to 4 and limit-1 again | 8973bdbc | 30 of 30 |
| The record against the promises | 8973bdbc | No lost, forked or wrong step in 34 jobs with 3,472 steps and 528 faults. It had 32 alarms of P6 for exits after injected disk faults, and five stalls for a force, one of which contradicts P7 as a known issue. **It did not cover every promise:** not B13, B17, B19, Q, V and F, nor DiLoCo, accelerators, upgrades or real S3. |
| 160 seeds with `--pool` | f85d6db6 | No failure |
| `make demo` in a fresh clone | 11487b24 | Passed. `.ci/run` includes `make test`, and with it the stored jobs of 0.1.0 to 0.7.0. |
| A fault-free step, alternately with 0.6.0 | de4b9c77 | [Equal within the noise](../docs/performance.md#comparison-with-060). On 7acde37c, the small transformer's median was 48 ms against 43 ms, with overlapping ranges. |

Three source changes follow 5e57a139: the count of a pool's empty disks, its flag in a new term, and the marker file of a mount. No controls were run. The ports are those of session 1, and `--http-cleartext` for `http-request-stops-service`.

**Not run:** the pool's 20 minutes, whose stall has [no safe rule](power-loss-after-a-takeover.md) and so would recur by chance; `storm-1000.toml`, for which nothing changed; and a cluster. The GPU machine did not start in three calls.

### Open, worst first

| Bug | State |
|---|---|
| Wrong: every restart runs the code after an earlier stage on later weights, and can overwrite its saved result. | Only a warning. The fix needs a checkpoint per stage, and was not built. |
| Wrong: after a resume inside an epoch, the epoch's start sees later saved state in all three frameworks. For a DataModule this is a **regression**, since 0.6.0 refused it, and that case has no test of its own. | Two restorations made correct programs crash or train wrongly, and are undone. |
| Wrong: a `break` at an index ends a job one step early if it has resumed just before that step. | [Only analysed](break-in-resume-warmup.md) |
| Wrong: crashing or long ranges of bad batches near the end leave healthy batches pending. | Narrowed, and now with a warning. In one case with a fixed global batch, 202 stay pending, where 7acde37c left 42 to 49. |
| Wrong: a replaced hook's closure; random numbers in an Accelerate evaluation inside a step | Their fixes broke correct programs, and are undone. |
| Wrong: a `"sum"` reset inside a batch; three cases of DiLoCo; a rollback into a Replica of the same name | Prototypes failed. |
| Loss: a pool's spares beside an old disk | [Fixed, except for a race](spares-counted-as-lost-disks.md) |
| Loss: `--no-witness` in an outage, a grown job, a pool without a store | [One failed attempt, and arguments](last-attempts-at-store-losses.md) |
| Further regressions from 0.6.0 | torchtitan's validation losses differ from plain torchtitan's. Refusals: guarded and nested assignments, a log before a `break`, a coincidence in a DataModule, some streams. Stalls: a hang of all groups in a callback, and a drain that waits for copies. A stream's cleanup runs on another thread. |
| The stalls and exits of session 3's table | Not attempted, unless listed below |

### Finds and fixes

| Tester | Finds | State |
|---|---|---|
| `tester-core4` | 5 in the pool, all in 0.6.0 too. Its 37 jobs and 19 pools lost no step. | The unsynced cordon and the frozen pool are fixed, and the displaced vote partly. The disputed step and the faulty machine are open. |
| `tester-clients4` | 7, with 4 regressions | Three are fixed, and one only for `completed_steps`. Three are open. |
| `tester-operator4` | 6, with a force that deleted a sealed upload | Fixed, except the `cp -al` backup's stall and the paused service's |
| `tester-batch5` | A remainder of that loss, a regression, and two remainders | The loss and the mount are fixed, and the slow search partly. The paused service is open. |
| `tester-batch6` | 8 regressions, with 2 silently wrong results | Six ended by undoing the fixes, and two were narrowed. |
| `tester-batch7` | 4 regressions | Two ended by undoing a fix. Two stay, since the old bug was silent. |
| `tester-batch8` | 3 regressions, of which **one forked a saved step** | That fix is undone, and the others are fixed. Its lead was the old loss beside spares. |
| `tester-final` | 3, all in 0.6.0 too | The marker file is fixed. A vote that a spare displaces beside a member, and a verdict that outlasts a fault, are open. Two leads are unexplained: a pool's launcher that exited with 1 ("not sealed") in a takeover, and a stall after a force that answered "no recovery is pending". |
| The simulator and the reviews | 7 failing seeds | Three are fixed. Four are expected failures, one of them an error of the simulator's check. |

Also fixed: a slow store and an outage during restarts, a native fork, a repeated `on_saved`, a second SIGTERM, a killed restart for the last checkpoint, a `break` in a trial (now correct or refused),
a kill after the documented evaluation, outdated copies of a DataModule's state (refused), and torchtitan's token count. A hung upload child is replaced only after 48 minutes.

The new rules of the store and the pool have scenarios and tests, but no new invariant in the simulator. The tests of the hung upload child and of a URL at a mount point were not seen to fail without their fixes.
No tester exercised the heal's deadline (7642ccc3), the rollback's checkpoint (0a7c9689), the upload child (56991157) or the restart for the last checkpoint. The undone restoration (433cfd03) was rechecked only by its author.
The [review of changed tests](review-of-changed-tests-0.7.md) covers all through 11487b24. Later commits only add tests.

## After session 3

This section replaces the later ones where they differ. No stored format changed. Updates have the new optional keys `reset_buffers.*` and `output_loss`.

`run.py stall program` passed 40 of 41 scripts on 475bd854, and `run.py loss guard wrong` 86 of 88 on 5869c35d. The other three fail in their setup, and need the ports that are listed under session 1.
The port of `running-service-resumes-deleted-upload` passes; the other two ports were not rerun. No controls were run.

**The pool's run of 20 minutes is not passed.** It had 34 launchers on one machine (15 groups of 2, and 4 spares), random faults and no operator. Both runs used one command and seed, which does not fix the timing.

| Code | Faults | Result |
|---|---|---|
| 1a50e037, run by `tester-pool` | 278 | 664 steps, no gap over 54.5 s, and no lost launcher. The checker reports five `DirectoryLockedError`s as P6, on a machine whose own disk was frozen. |
| 475bd854 | 116 | **A stall of 942 s, until the run's end,** which breaks P5. A power loss met an emptied disk of a group, and a service without the log of the last epoch. The stall's reason is that of K41. The checker reports nothing else in the 221 steps. |

Whether a standby had that log was not examined, nor whether the changes between the two commits matter.

### Do these first

1. **Open wrong results with a fix left to try.** Each has a row in the known issues.
   - A range of bad batches near the final step left up to 1,514 healthy batches untrained, with exit code 0, by a lead in the report of `tester-batch4`. Release 0.6.0 also leaves gaps. The pending batches of a loop's end (K78) are the common cause.
   - A repeated start hook applies its change twice if its callback's state has another changing entry. The tester proposes a comparison by key.
   - A rollback's restart overwrites an earlier stage's saved result. It needs a retained checkpoint per stage.
   - A loader misses its DataModule's restored state (not attempted).
2. **Open regressions from 0.6.0.**

   | Regression | Test |
   |---|---|
   | Wrong: a `break` in a trial still drops its step with several ranks, `accumulate=True` or DiLoCo, with a warning. Self-copied parameters can be one step old. | Expected failures |
   | Refusal: a kill just after an attribute's first change inside a step, **as in the evaluation that pytorch.md shows**; a save and a `break` in the step after a first evaluation; guarded or nested assignments; a start hook that copies a callback's state to a module; most streams that need `has_common_seed` | Expected failures |
   | Stall: a hang of all groups in a framework's callback takes `evaluation_timeout` to detect, as does one of most groups beside an Accelerate barrier; a slow store delays the restart into an earlier loop; an outage that begins during the last upload | Expected failures, except the hang of all groups |
   | A single write through an alias or `.data`, in one of several groups, is undone with a warning instead of refused. That is the price of stall-5. | Tests require it |
   | Speed: those of session 2; members write to a bucket about 15% slower, through a child process | Benchmarks |

3. **Without a tester on the real system:** the pool's second batch (5d131b82, fbe1d22e, 097416fc, af562810), eea171cc, 43b778e9, 9eb0b09e, the witnesses as processes, and the negative duration. The withheld proposal (70e80618) and the votes of left disks had no targeted test for a fork. Every earlier batch had regressions.
4. Release 0.7.0: the version, a stored job, the costs, the README's two commands, and `run.py` with the earlier bugs' scripts, which has not run in this round.

### Rows

| Row | State | What is open | Cost | Tester |
|---|---|---|---|---|
| stall-1 | Mostly fixed | K20 if the fault hits a confirmable proposal; a replacement that no epoch has admitted displaces a cordoned disk's vote. "Only one standby moves machines" is **not built**. | | One regression and one old stall, fixed |
| stall-2 | Fixed | A hung start is exchanged after 120 s, which misses P5. In a group of several machines, a faulty link may first cost a healthy machine its position. | | Two finds, mostly fixed |
| stall-3 | Mostly fixed; P6 has its old wording | With `--restart-scope rank`, a member's SIGTERM ends the sibling launchers. | A drained launcher keeps its service after an unplanned departure. | Three regressions and one old bug, fixed |
| stall-4 | Fixed, except K109 | | A cordon waits for a long step. | Not run |
| stall-5 | K58 is fixed. | K29, K57 and K59: **no fix attempted**. A burst without a witness is refused. | See the regressions. | One wrong result, fixed |
| stall-6 | Fixed, except K22 | | | One regression, fixed |
| stall-7 | The old disks and the advice are fixed. | K24 and K81 to K83. K53, K54, K84 and K85: no fix attempted. | | No find in 30 power losses |
| stall-8 | **Open**, except that K36 blames no batch | [The reasons](hangs-that-stay-open.md) | | |
| stall-9 | K32 and K97 pass. K37, K94 and K96 are partly fixed. | [The rest](exits-that-stay-open.md), above all K72 | Slow disks: 8 of 80 simulated jobs saved their step later, and 21 sooner. | Only the ends of runs |
| stall-10 | Fixed | | | The changed address only |
| program-1 | The scripts pass, and `LOCAL_RANK` is set. | `flatten_parameters`. Nothing ran on a GPU. | | |
| program-2, 3 | Fixed | | See the regressions. A single slow group in the Trainer's epoch hooks is removed. | Four regressions, mostly fixed |
| program-4, 5 | The scripts and K66 are fixed. | K30, K31, K55, K65, K67 and K68: **no fix attempted** | | Only the schedule-free evaluation |
| wrong-4 | The norm on Arm is fixed, but has not run there. K33 is partly fixed. | K14 (three attempts failed), K125 (one failed), K16 (only analysed) | | The norm replays 0.6.0's bits. |
| wrong-5 | The clock's jump in a running service and the rebooted launcher are fixed. | K86 and K87 (only analysed); false stalls once heartbeats are 3 s late | | |
| No safe fix is known | K7 on NFS is refused, by a test with a substituted mount table. | A backup of a running job. K127 to K130 beyond the last upload. The other arguments were not checked. | A single machine on `nolock` is refused too. | |
| test-2 | [Restored](restored-fault-tests.md), and [reviewed](review-of-changed-tests-0.7.md) | A2 to A5 and A25 are still partly weaker. A1 to A5, A9 to A11, A13, A15, A23 and A24 are expected failures. **Of 568 forces in 2,616 seeds, 383 followed faults that P7 tolerates.** | | |
| test-3 | `tests/launcher/test_random_faults.py` | It has no partitions, and the checker cannot judge P6 there. | | |
| test-4 | [Fixed](documents-contradicted-each-other.md) | Several bugs are both a limit and a known issue. | | |

Most new protocol rules have scenarios or tests, but no invariant in the simulator. The exceptions are the old rank disks and the pool's progress.

### New finds

| Tester | Finds | State |
|---|---|---|
| `tester-core3` | 2 wrong results, an exit and a wrong sentence, in 51 random jobs that lost no step | Fixed |
| `tester-clients3` | 2 regressions and 2 crashes | The first regression is fixed, and the second partly. TorchScript is refused until it is declared, and `prepare_qat` needs a forward pass. |
| `tester-operator3` | A split last step and a late group. It explained the upgraded DiLoCo job, which is no bug of the upgrade. | Fixed for one launcher's signal, and for a delay of up to 3 s |
| `tester-batch1` | 5, with 3 regressions | Three are fixed and one partly. One is the documented cost of stall-5. |
| `tester-pool` | 6, with 2 regressions | Five are fixed, and one for groups of one machine |
| `tester-batch2` | 9, with 6 regressions | Fixed, with the remainders above |
| `tester-batch3` | 5 regressions, with a wrong result and a skipped upload | Four are fixed. The `break` is open. |
| `tester-batch4` | 2 old bugs, and a known one confirmed | Open. Its lead that 99ab9877 worsens a bad range near the end is inconclusive. |
| The suite under load | A negative duration crashed the service, and a queued helper kept a gradient alive. | Fixed |

The GPU machine again did not start, in two tries. No cluster was used, and `bench_run` did not time these changes.

## After session 2

CI refused session 1 for one racy test, so its commits land with these. This section replaces the next one where they differ. Stored formats are those of session 1.

`.ci/run` passed on d92e041d in a fresh clone, in 17 minutes, and `run.py limit` passed 13 of 13 scripts there. The script of the early bad range passes although that job is still slow: it had saved step 62 after 200 s.
The sections `loss`, `guard` and `wrong` were rerun only in parts. The lock around the token's stretching had no tester.

### Do these first

1. **Open regressions from 0.6.0.** Each has a row in the known issues.

   | Regression | Test |
   |---|---|
   | Wrong: a `break` at a step's index drops that step if every step reads an undeclared statistic. Parameters that a program copies itself before a `break` can be one step old. | Expected failures |
   | Wrong: transient exceptions of over 8 groups, twice in a step just before a `break`, leave healthy batches pending. 0.6.0 did so only for up to 8 groups. | Expected failure |
   | Refusal: streams that shuffle a fixed shard with a global generator, or add noise, need `has_common_seed`. An unseeded DataModule state is refused too. | Expected failures for the streams |
   | Refusal: a module reads the saved state of its DataModule or callback through an attribute; guarded or nested assignments; a stop in the step that first fills a cache | Expected failures |
   | Stall: SIGTERM to a service while its store refuses only writes; a rollback into an earlier loop in an outage of the store | None |
   | Speed: a new job's start takes 2.6 to 2.9 times DDP's instead of 1.2 to 1.6. Equal saturated links are about 3% slower. Faults beside a slow link stall longer. | Benchmarks |

2. **The checks of module attributes have caused new regressions after each of three testers.** Consider deleting a part of them before another patch.
3. Session 2 made one check weaker than session 1 left it: an attribute that only isolated steps read is no longer refused after two passed trials (expected failure). Two more narrow cases can pass by analysis, without a test.

### Rows

| Row | State | What is open | Cost | Tester |
|---|---|---|---|---|
| limit-1 | **Partly fixed:** 95 s became 60 to 65 s at 256 x 8, and 45 to 49 s with 8 groups | P5 and the target of 55 s at full size: the service's admission of launchers, and one warm-up. K100. The recovery stays incomplete during these heals, unlike R2's wording. | | No find; late groups with a newer history were not reached |
| limit-2 | Fixed: 44 threads, and 1.6 times the CPU time at 128 groups | Updates over 4 to 6 MiB are not bundled. An admission still aborts other transfers. | Fewer than three alternating runs | No find |
| limit-3 | The discarded copy is fixed. | **K105:** its fix kept a healthy group out for good, and is undone. | | One regression, undone |
| limit-4 | Fixed | K112 under overload | A recall comes 0.2 s later. | No find |
| limit-5 | Partly fixed: batches that raise inside `with` | Ranges that kill by a signal, come in the last steps of any loop, or exceed 4,000 batches; four adjacent batches in a list | C37 counts one long range as one failure. | One wrong answer is fixed, and one is open. |
| limit-6 | Fixed | | | Not near 16 MiB |
| limit-7 | Fixed | | A healing machine that falls silent is replaced after 10 s instead of 2.5 s. | The planner was not read; 2,048 launchers made no false move in one counted run |
| limit-8 | The stripe's copy is paced, and false stalls are fixed. | **`storm-1000.toml` still fails** (1.4 to 1.6 s). The takeover at 2,048 x 64, K25 to K27 and K111 were **not tried**. | `serve` has a second option parser, for a gain that an idle machine did not show. | Only the handshake |
| limit-9 | Mostly fixed: mean 0.36 s, longest 0.70 s | Few large tensors | The total delay is unchanged. | No find |

| Target | Result |
|---|---|
| Resume, 55 s | **Missed:** 60.1 and 61.1 s; pool 64.7 s |
| A learner's threads and CPU time | Met with updates of 1 MiB |
| A heal beside a saturated all-reduce, 1.3 | **Missed:** 1.24 to 1.55, against 1.14 to 1.40 in 0.6.0. The 2.5 did not reappear, and nothing was changed for it. |
| Equal links, 1.1 | **Missed** narrowly: 1.11, 1.16 and 1.12, against 1.08, 1.17 and 1.07 |
| One link in 16 at half the rate, 1.25 | Met in six of seven runs of 32 groups: 1.16 to 1.27, against 2.1 to 2.2. Not run on separate machines. |
| Step over DDP's, 1.02 | **Missed:** 1.08 to 1.11. Not attempted. |

[The main job's entry](time-of-the-main-job.md) has the cluster's tables. Only the heals of a waiting recovery have a new invariant in the simulator. The other new rules have only scenarios or tests.

### New finds

| Tester | Finds | State |
|---|---|---|
| `tester-core` | 8, with two wrong results. Its 23 random jobs lost no step. | Fixed, except a frozen machine that stalls the next stage |
| `tester-clients` | 10 regressions or remainders, with two wrong results | Fixed or refused, except the read of a DataModule through an attribute |
| `tester-operator` | 7, with four regressions | Fixed. Its lead that an upgraded DiLoCo job of two fragments ends with other weights was **not investigated**. |
| `tester-resume` | 2: a regression that skipped healthy batches, and a short bad range that ends a job | The first is fixed. |
| `tester-data` | 2 stalls, and no wrong result in 17 random jobs | K105's fix is undone. A stalled job's wait for a long replay is open. |
| `tester-stops` | 4 regressions, all stalls or exits | Two are fixed. The two in an outage of the store are open. |
| `tester-checks` | A loss, six wrong results and a refusal | The loss and two wrong results are fixed. **Open:** a repeated start hook, a loader that misses restored state, a `break` in a trial, an attribute from `outputs`, and the refusal |
| `tester-last` | 3, all in the rule for mass exits | Open. The first is the regression above. **256 groups never pass a range if their loops have under about 66 steps,** by the rule's formula. |

The fixers also found that a rollback's restart can overwrite an earlier stage's saved result, which is an open wrong result.
Two tests of the repair can still fail if their process gets no CPU for 2 s. The GPU machine again did not start, in two tries.

## After session 1

`run.py loss guard wrong` passed 86 of 88 scripts on f4116702. The other two need ports, which pass. No controls were run.

| Script | The port's change |
|---|---|
| `leads/stale-service-deletes-left-stripes` | `cordon --force`, since it leaves two holders |
| `review/deterministic-mode-disables-trials` | It accepts the `ConfigurationError` about `model.mask` in its first run. |
| `service/drain-marks-job-finished` | `drain --force` |
| `uploads/running-service-resumes-deleted-upload` | `--run-id` on all commands. It still fails: stall-6 is open. |
| The load's checker | With `audit_interval`, its `ledger` gradient must not depend on the group (`model.py:111`, `check_record.py:169`). |

Formats: protocol 7, records 5, service log 11, store index 2, histories 5, exports 6 (only with skipped batches), output records 5, and DiLoCo's local state 1. The version is still 0.6.0, and no stored job of 0.7.0 exists yet.

### Do these first

1. **The second batch of fixes had no tester.** It is everything under "New finds" below, except the finds of `tester-core` and `tester-clients`. Every tester of the first batch found regressions.
2. **Open regressions from 0.6.0**, each with an expected failure:
   - A model that is saved just before a `break` can be one step old, if an attribute trial repeats that step.
   - A correct cache or statistic is refused if the job stops before a trial has tested it. Guarded assignments need `derived_attributes=`.
   - Streams that differ only by a tag share one order, unless they declare `has_common_seed = False`.
   - SIGTERM to a service without a standby, in an outage of the store, stalls the job until the store returns.
3. Run the corpus of undeclared state again. It ran before the last four changes of those checks.

### Rows

| Row | State | What is open | Cost | Tester |
|---|---|---|---|---|
| test-1 | Fixed: the watchdog, and a test's OpenMP threads | The torchtitan timeout was reproduced only up to 61 s. | | |
| loss-1 | Fixed | Forced drains, signals and the pool's own moves do not wait for copies. | A drain waits for its copies. | Tested, without erasing disks |
| loss-2 | Fixed | | Containers on one node keep three copies. | One regression, fixed |
| loss-3, 13, 14 | Fixed | Block copies and `cp -a` over existing files keep the id (K126). | A moved job gets a new id. Copies of which one is old need a force. | Not run by the tester |
| loss-4 | Mostly fixed | Values behind weak references, proxies and library internals | 0.39 ms per update with a hook and 400 parameters | One more loss, mostly fixed |
| loss-5 to 8 | Fixed | A new URL or an emptied store gets the upload but no seal, so `run` exits with 1. A last upload gives up after 60 s of failures. | A signalled service waits for one upload. | One more loss, fixed; one stall, open |
| loss-9 | Mostly fixed | A pool without a store whose old machines all return late; an absent mount that is the URL's parent | Empty disks need the run id. | Tested without pools |
| loss-10, 11 | Fixed | An abandoned export can keep its name just after a restore. | | Two regressions, fixed |
| loss-12 | Mostly fixed | A restored index; `--no-witness` with an unreachable store | Two requests per upload | Tested |
| wrong-1 | Fixed | A NumPy program without a launcher must pass `start_id`. | | Read, and under the random load |
| wrong-2 | Fixed | | One batch per admission, with audits | Tested |
| wrong-3 | Partly fixed: K69 | K70 and K38 give errors, but skip their code. K78's prototype failed. K134, K135 and K139 were only analysed. A late group in a named stage, or across launchers, exits with 8. | A close waits up to 10 minutes for a restart. | Two finds, fixed |
| wrong-4 | Only `merge_wide` is fixed | K14, K16, K33, K125 and the norm on Arm: **not tried** | | |
| wrong-5 | Only the checker is fixed | The status: **not tried** | | |
| wrong-6 | Mostly fixed | The regressions above; a counter with a threshold after a restart; a gradient hook with another closure | Two warm-ups per job. About 1.3 ms per step for 423 modules and 300 parameters, against 0.3 ms. An undeclared attribute that each step reads and changes doubles the computation. | Three finds and one of the review, mostly fixed |
| wrong-7, 8 | Fixed | Stages that are separate commands only warn. Clipping after a list is refused, as documented. | Up to one small all-reduce per step | Four finds, fixed |
| wrong-9 | Mostly fixed, with K12 | K11 after the first window; partitions that are drawn in later passes; tagged streams | A stored job whose streams overlapped needs `override_inputs`. | Three finds, fixed by undoing a part |
| wrong-10 | Fixed, except K13 | A kill resets the inner optimizer, and fragments drop local steps. | 6 to 15 ms per synchronization of 52 to 66 ms | Five finds, fixed |
| wrong-11 | Mostly fixed | K18 (no attempt built), K137 (two attempts failed), K141 after a `break`, K140 through `gather_for_metrics` | `gather` and `reduce` in evaluations need a declaration. | Three regressions, fixed |
| wrong-12 | Fixed | | | None |
| guard-1 | Fixed | | | Only read |
| guard-2 | K117 is fixed, and K116 narrowed | K118 has an impossibility argument. K40 was not tried. | 49 ms per process with a token | Only read |
| program-1 | Both scripts pass | The two mismatches with CUDA | | None |
| stall-4 | Only `uncordon-keeps-audit-verdict` is fixed | | | |
| limit, the rest of stall and program, test-2 to 4 | Open | About 50 rows of the known issues have no expected failure (§), among them limit-3, program-2, K5, K7 and K33. Most new workarounds there were not run. | | |
| No safe fix is known | Not checked | K7 and K127 to K130 still need their attempts. | | |

`models_versus_ddp.py --sizes small --steps 60` ran on a separate machine. The small transformer's step took 38.5 to 47.4 ms in three runs of 0.6.0, and 37.7 to 73.5 ms, with a median of 42.4, in seven runs of this code.
With FSDP2 it took 95 to 100 ms and 89 to 118 ms, and with NumPy 22 ms and 15 to 22 ms. Only one of the seven alternated with 0.6.0, so this shows no change within a wide noise. Three further runs on a starved host did not finish.
The other costs were timed on a loaded machine, or follow from the code.

That benchmark also hung in three runs, each after about 210 s of CPU time. The only one with a stack was in the plain DDP worker, which does not use epochfence, as `train_torch` returned. That is not fixed.

### New finds

| Tester | Code | Finds | State |
|---|---|---|---|
| `tester-core` | 0.6.0 | 5 wrong results and 2 stalls. Its 26 random jobs, with 2,241 steps and 617 faults, lost no step. | Fixed. A native fork still reads zero gradients, and metrics from 1e100 on are infinite. |
| `tester-clients` | 0.6.0 | 8 wrong results and a lost output | 7 are fixed. **Open:** a reset of a `"sum"` buffer (not tried), and a step hook that changes the dataset or a global. |
| `tester-operator` | 0.6.0 | A loss, 3 wrong results and 3 stalls | Fixed, except a rollback into a reopened Replica of the same stage. |
| `tester-adapter` | wrong-7 to 9 | 7, nearly all regressions | Fixed; see wrong-9. |
| `tester-store` | loss-5 to 12 | A loss, and 4 others, of which 3 were regressions | Fixed, except the stall in an outage. |
| `tester-drains` | loss-1, wrong-1 to 3 | 3, of which 2 were regressions. Of 20 random jobs none broke a safety check; two failed by the harness. | Fixed. Seed 213 stalled for 65 s, which is not diagnosed. |
| `tester-state` | loss-4, wrong-6 | A loss, 2 wrong results and a refusal, of which 2 were regressions | Mostly fixed; see those rows. |
| `tester-frameworks` | wrong-10, 11 | 7 regressions | Fixed, except changes under a held iterator. |

The [review of changed tests](review-of-changed-tests-0.7.md) restored 14 weakened checks, of which 7 are expected failures. Two changes stay weaker: the simulated operator forces when all disks are copies
and one is old, and `test_saved_copies.py` ignores any number of overwritten chunks. The simulator's new invariants were written after their rules, and R4, R5 and the run id have only scenarios.

### Leads

- A drained group that a supervisor restarts during the wait may count among the three copies. A cordon between two stages skips both refusals.
- `find_start_id` needs a process group with a store, which the `mpi` backend may lack.
- After two moves, a restored first backup may get a lower id than the abandoned history, by which exports sort.
- `export --apply-update` with tied arrays; a state of `np.recarray`; misspelled names in `weighted`; an adopted `group_sum` that only one group has computed.
- A collator whose list and number a step changes together is reverted by half.
- A program that calls `request_stop()` between two loops, and is killed before its close, is not restarted for its last checkpoint (seen in 12 of 12 runs). `run` exits with 8.
- The row of exit code 8 in docs/commands.md omits that a group which is restarted for its last checkpoint can end with 0.
- A repair takes a late inventory for a lost result (expected failure in `tests/repair/test_relays.py`). It belongs with limit-9.
- With launchers, the simulator trusts disks after a power loss (`Job.start_member`).

The GPU machine could not be started in two tries, so `tests/device/run_on_gpu.sh` has still not run. It needs about 27 MB of wheels, and the locally built `pyaegis`. No cluster was used.
