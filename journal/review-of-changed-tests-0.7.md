# Review of the tests that changed for 0.7

A model reviewer, who wrote none of the changes, read every modification, deletion and rename in `tests`, `scenarios` and
`src/epochfence/testing`, and the changes of `docs/guarantees.md`, from ccd36c22 (0.6.0) to **db2319a0**. New test files were not reviewed.
A verdict comes from reading the diff, unless it says that something was run.

## A bug behind a removed case

`AddedAttribute` had left `test_resume_without_a_change_of_an_earlier_step_is_refused`, and no list of changed tests said so.
The old case fails on the new code: the resume trains **wrong weights**, where 0.6.0 refused it. The step reads the changed attribute through `vars(module)`.
`module.__dict__` and a closure's reference to a non-persistent buffer have the same result, and 0.6.0 refused both too. A closure's reference to a dict is wrong in both versions.
`_check_missed_changes` refused only the reads that it had observed. The manual had described the case as a limit. The reviewer changed no product code.
Commit ace256b7 has [fixed it](stale-read-trials.md). The reviewer's script was run again, and all four programs are now refused. As a cost, a resume directly after a change is refused even if no step reads the attribute.

## Weaker, and restored

"Expected failure" means a strict one, with a row in `docs/known-issues.md`. Each test in the last column was run.

| Change | What was lost | Restored as |
|---|---|---|
| `test_attribute_trials.py` dropped `AddedAttribute` and the expected failure of `IntegerBesideCache` from the resumes | The bug above | Passing since the fix, and stricter: `test_resume_without_a_change_that_is_read_through_an_alias_is_refused` |
| The correct programs there resume after step 3 instead of step 2 | Six of the seven are refused after step 2. Only one synthetic case showed that. | One passing case and six expected failures: `test_correct_program_resumes_directly_after_its_first_change` |
| The dynamic rotary table got other long steps and another kill step | The original workload is refused. | Expected failure: `test_resume_after_the_first_long_sequence_equals_the_plain_loop` |
| The programs with a guard in a variable were deleted | These correct programs are now refused without a fault. | Expected failure: `test_guarded_assignment_resumes_at_every_step`. It passes with a declaration. |
| `test_on_train_start_sees_the_callback_state_of_ckpt_path` declares `model.scale` | The unchanged, correct program is refused. | Expected failure without the declaration |
| The rollbacks of a cache, of a guard and of an assignment after its use were deleted, and so was the resume at that assignment | No test covered them. The product computes no wrong step there. | Passing: `test_rollback_keeps_a_process_with_a_cache`, `test_no_rollback_gives_a_wrong_gradient`, `test_no_resume_gives_a_wrong_gradient` |
| `test_attribute_jobs.py` lost its rollback | No real process was rolled back over a changed attribute. The old program is now refused before its rollback. | Passing, with an attribute that has no effect |
| The test that no replaced tensor stays referenced was deleted | The check for a memory leak | Passing: `test_tensor_that_each_step_replaces_is_not_referenced` |
| `test_warmup_check.py` deleted the expected failure of a generator per group, and its known issue | Only a generator that affects step 1 is now refused. The old test still fails for one that begins in step 2. | The same expected failure |
| `test_runs.py` turned the expected failure of staggered drains into a refused `drain` | Signals still leave the last steps on two disks. | Expected failure: `test_last_step_of_signalled_drains_has_three_copies` |
| `test_cancelled_growth.py` also resets the lost group's connection | The silent loss. The old test fails only because the checkpoint is now released before its lease expires, after the transfer has ended. | Passing, with the silent loss and all other assertions |
| `test_repeated_drains.py` forces its drains | That a new term confirms an unforced drain | Passing, in the simulator: `test_new_term_confirms_an_unforced_drain` |
| `recording_worker.py` hid its hook from the probe in all cases | Only the injected mismatch needs that: without the wrapper, the three crash cases pass and the three others are rightly refused. | The crash cases use the plain hook. |
| `test_loader_attributes.py`, new in this release, moved its cases from the dataset to the collator | A dataset's attributes are no longer reverted, since that corrupted caches of samples. No test showed the reopened case. | Expected failure: `test_assignment_of_a_hook_reaches_no_later_load_of_its_step` |

## The simulator and the checker

| Change | Verdict | Reason |
|---|---|---|
| `operator.py` may force when all disks are copies and one is old | A wider excuse, which a required change needs | Seeds 50000000124 and 59000000132 have this case and now take one force. The fix for restored copies demands it, and `docs/storage.md` says so. It costs availability, since 0.6.0 resumed. `check_file_restore` still forbids a force for copies of equal age, and a new scenario requires the stall. |
| `operator.py` declines the rollback to the upload | Equal | Run with and without the change: seeds 50000000133 and 59000000285 lose more disks than they tolerate, and end as unrecoverable. Without it, the operator takes the new offer for a second lost proof. `is_unrecoverable` is unchanged, so declining excuses no stall. No random seed accepts the offer; one scenario does. |
| `runner.py` forces a drain below three holders | Equal for those drains, stricter for others | The product must refuse them now, which `test_drain_copies.py` requires. A forced drain must still abort no attempt. An unforced one must have its copies. |
| `store.py` | Stricter | A force no longer excuses a step under a seal. Only scenarios that change the URL are exempt. |
| `service.py`, `leader.py`, `replacement.py`, `store_checks.py` | Stricter | They add invariants and checks. The seeds from 59 * 10^9 are new. `deleted_checkpoint_steps` exempts only from a new invariant. |
| `member.py`, `job.py`, `pool/launcher.py`, `lightweight.py`, the chaos runner's `force` | Equal | They follow the product's new fields and rules. |
| `checker/epochs.py` accepts changed store settings as the reason for an epoch | Equal | The job's record now has them, and only an epoch changes it. They have no field that changes by itself. |
| `checker/files.py` reads format 5, and the invalid format is 99 | Equal | |

## Equal or stricter

| Change | Verdict | Reason |
|---|---|---|
| `--force` in `drain.toml`, `drain.txt` and the launcher, member and monitoring tests that drain below three holders | Equal | The refusal is required, and the assertions are unchanged. `cli/test_commands.py` requires the refusal first, which is stricter. |
| `--force` in `test_group_that_is_drained_after_its_loop...` and in `test_pool.py` | Equal | Both block the copies. The first was run without it: the command rightly fails, since the run ends before the copies are verified. |
| `test_drains.py` has four groups and a minimum of three | Equal | The old script was run: the new refusal precedes that of the minimum. The faults are the same. |
| Exit code 8 instead of 0 in `test_restarts.py`, `test_run_end.py` and `test_lost_machines.py` | Stricter | A group that missed the last step no longer reports success. `--close-timeout=1` shortens a wait that the fix made ten times longer, so no real process tests the default wait. |
| `test_restarts.py` dropped two ranks in the group scope from the duplicate's test | Stricter | That mixed group can no longer form, and a new test requires its refusal. |
| `test_stop_with_an_absent_store...` waits 75 s instead of 30 s | A longer limit, which a required change needs | The last upload is now retried for 60 s. The test also requires the reported error. |
| `test_witness.py` lets the store return instead of forcing | Equal | That force is now refused, which `test_store_identity.py` requires. |
| `test_restore_points.py`, `test_incident_history.py`, `test_invitations.py`, `test_skipped_batches.py`, `test_hook_replay.py`, `test_module_attributes.py`, torchtitan's comparison | Stricter | They require more, or an earlier refusal. |
| Expected failures that became tests: the logged conflict, full disks, the first restore point, the last checkpoint's kills, the drain timeout, the next stage, the cleartext dashboard | Stricter | The dashboard's test now requires a refusal at the start. |
| `--run-id` in the upload tests, the service's restart in `test_resized_positions.py` | Equal | New refusals need them, and have their own tests. |
| Two more warm-ups in expected values, also in `test_stalling_programs.py`, `test_verify.py`, `test_refusals.py` and `frameworks/test_fixed_batch.py` | Equal | The comparisons stay exact. A new test covers a crash on the batch of step 1. |
| `hide_variables` in `faulty_job.py` and `script_job.py` | Equal | These hooks inject faults from their own variables, which the probe must refuse. The faults are unchanged. |
| The other rewritten attribute tests | Equal or stricter | Most programs are now refused without a fault. `ChangedMode`, `ChangedContainer`, `NewLargeTensor` and the lazy initialization were expected failures. The 16 incorrect programs were run with resumes after steps 1 to 3: only the aliases were wrong, apart from a random dropout that the plain loop cannot match. |
| `test_collective_updates.py` kills the group before it reads the events | Equal | It removes a race between two reads, and the tolerance is unchanged. No list of changed tests had it. |
| `test_shrink_confirmation.py` gives the mocked statuses after a shrink two groups | Equal | The mock had kept four, which now rightly counts as a later growth. The assertions are unchanged. |
| `test_job_gets_the_results_of_the_step_and_not_of_its_trial` expects `is_warmup=False` in a trial that follows its step | Equal | That is the behaviour of a fix, and the comparison stays exact. |
| DiLoCo's references, `use_distributed_sampler=False`, `gather_for_metrics`, the group without the best checkpoint, `zero_grad()` in `test_fixed_batch.py` | Equal | Each follows a required change, with the same tolerance. |
| Renamed functions, new arguments, format numbers, streaming thresholds and the retry time in `test_chunks.py` | Equal | The assertions are unchanged. |

## The guarantees

No numbered promise has changed. The limits for an unreachable store, for restored copies, for staggered drains and for Accelerate's `gather` are narrower.
The limit for an erased disk after an unconfirmed departure is new, but 0.6.0 confirmed no departure's copies at all.
The limit for undeclared state now claims a refusal of a module attribute that affects a later step. The bug above contradicted that until its fix.

## Changes after a CI run on a loaded machine

None of these changes touches the product.

| Change | Reason | Evidence |
| --- | --- | --- |
| `test_exports_and_restarts_continue_after_a_rollback` requires `skipped_batches == ((0, 1000),)` and a `batch_position` of 1000 plus a positive `batch_count`, instead of `batch_count > 1000`. | Since 3e9cb519, an export's `batch_count` excludes skipped batches, as the changelog says. | The old assertion also failed outside CI. |
| Two cases of `test_torch_verdict` require the refusal of step 3 with the attribute's name, instead of a refused resume and a difference in step 4. | The uninterrupted job is now refused in the first step that reads the attribute. The programs and the exit code are unchanged, and `test_verdict` still covers the two other verdicts. | Both cases also failed outside CI. |
| `restarting_program.py` does not count chunks that the source reports as overwritten during the send. The expected byte counts stay exact. | The source keeps training, so a slow send can overlap its next update, and the learner requests those chunks again. Corrupt chunks and failed requests still count. | With one send delayed by 1 s, the count was one chunk too high without the change, and exact with it. The original failure, six chunks too high, left no log, so this cause is inferred for it. |
| `force_outdated_history` in `test_recovery.py` blocks the replay of group 0 instead of its computation. The assertions are unchanged. | A stalled job admits a group without a warm-up, so the old flag did not prevent the epoch. The late group had to connect within 3 s of the force, and was otherwise rightly refused. | Under load, 2 of 6 runs failed before and 0 of 8 after. With the late group delayed by 6 s, the old test fails and the new one passes. |

## Verdicts on the changes after db2319a0

A second model reviewer, who wrote none of the changes, read every modification in `tests`, `scenarios` and `src/epochfence/testing`
from db2319a0 to **c03e029a**. No file was deleted or renamed, and new test files were not reviewed.
The reviewer ran nothing, so the evidence in the table above is the authors' own.

| Change | Verdict | Reason |
|---|---|---|
| `restarting_program.py`, for the byte counts in `test_saved_copies.py` | **Weaker**, narrowly | The old count wrongly rejected a legitimate retransmission and the expected values stay exact, but the new count excludes any number of chunks that fail verification under an overwritten trailer, so these tests no longer detect excessive retransmissions of that kind. |
| `test_exports_and_restarts_continue_after_a_rollback` | Stricter | It keeps the bound of 1000 on the batch position, and also requires the exact skipped range and the exact relation between both counts. |
| Two cases of `test_torch_verdict` | Stricter | The same programs must now be refused in step 3 with the attribute's name, and `test_verdict` still requires a refused resume and a differing step. |
| `force_outdated_history` and its two tests in `test_recovery.py` | Equal | The old flag did not prevent the epoch as the tests assumed, and the new flag does so with a wait that confirms the block, while the kills, timeouts and assertions are unchanged. |
| `test_refusals_initial_weights_and_export` sets `OMP_NUM_THREADS=1` | Equal | This changes the environment to make a loaded run pass, but the test injects no fault, and its configurations, expected results and timeout of 280 s are unchanged. |
| `test_first_unreplayable_update_is_refused` | Stricter | It keeps all its cases and assertions, and requires a refusal for eleven more kinds of loop variable. |
| The other changes in `test_hook_replay.py` and `test_diloco_rules.py` | Stricter | They only add tests, of which the one for weak references is an expected failure. |
| `test_loader_attributes.py` | Stricter | It only adds a test, whose case for the dataset is an expected failure. |

## Verdict on fef04789

A model reviewer, who read the change and the CI log and ran nothing, finds the product right in the failure of `test_kill_between_a_stop_and_the_close_trains_no_further[stop-in-last-step]`: the kill preceded the checkpoint of the stop, the launcher restarted the group once for it, and the job finished at the same saved step 4, so the old test was wrong to require exit code 8 on both sides of that race.
The two tests together are **equal** in strictness to the old one, since a kill after the checkpoint keeps both assertions, and a kill before it is now forced and requires the restart, exit code 0 and an unchanged saved step in place of the ban on a second loop.
The new test does not assert that the restart writes the checkpoint, and exit code 8 in `docs/commands.md` ("has failed after" the last step) does not mention this exception.

## Verdict on 1f4b60c9

A model reviewer, who read the change and ran nothing, finds the tests in `tests/repair/test_relays.py` wrong only in assuming that ten members in one loaded interpreter deliver their inventories within 1 s, while their assertion exposed real product behavior: `_run_round` sets `is_result_lost` for an inventory that is merely late.
The tests are now **weaker** and the change does not meet the rule, since it keeps the assertions but raises `INVENTORY_TIMEOUT_SECONDS` from 1 s and `SILENCE_TIMEOUT_SECONDS` from 2 s to 60 s, so a relayed repair whose sources stall for many seconds passes, and the reported failure justifies only the first override.
Other tests in `test_download.py` use the default values with at most three sources, but the reviewer found none that requires either timeout to expire (`test_silent_source_does_not_prevent_the_repair` proceeds after `LATE_INVENTORY_SECONDS`, and the second-failure test in `test_interrupted_reduce.py` kills its paused source), so either the system should distinguish a late inventory from a lost result, or the override should be limited to the inventory timeout and accompanied by tests of a relay with a delayed source and a silent source at the default values.

## Verdicts on the changes after bea6eea1

A model reviewer, who wrote none of the changes, read every change in `tests`, `scenarios`, `src/epochfence/testing` and `docs`
from bea6eea1 to **18cb6ef8**, and the fixture of bea6eea1 itself. No scenario file, checker rule or simulator excuse has changed.
A *mutation* is one changed line of the product. Nobody has reviewed the reviewer's own changes, which add checks and move one setup step.

### Weaker

| Change | What was lost | Restored as |
|---|---|---|
| dd667a39 replaced `test_learner_with_a_very_slow_link_or_update_gains_on_the_job`, and widened the limit in `docs/guarantees.md` | The old test was right for 0.6.0's promise. A learner that needs more than both 3 s and three steps per update now stays out for as long as it is that slow; before, that took `--progress-timeout`. At 4 s per update, its lag was 220, 445 and 722 steps after 1, 2 and 3 minutes. The new test of a job that needs it has a lag of a few steps. With 425, the scripted job was still stalled after 80 s, and had offered no newer snapshot. That script has no retention, which may start a new copy in a real job. The old rule cost speed instead, so this is a trade and no fix. | Expected failure under the old name, and a known issue. The rule was [later undone](slow-learner-never-admitted.md), which restored that test file. |
| `test_recall_ends_a_session_unless_its_leader_was_stalled` was deleted | The service's probe rightly replaces the two cases of a stalled leader: without the probe's verdict or without the recall, `test_busy_children.py` fails. But that file uses the simulator's leader. With an empty `Leader.leave_aggregator`, the test of real aggregator faults still passed. | Passing: `test_recall_ends_only_a_session_behind_an_aggregator`, which that mutation fails |
| `test_stream_partitions.py` declares `has_common_seed` for `seeded_sources` | 0.6.0 runs that program correctly, which the reviewer confirmed, and it is now refused. The other new declarations are for partitions, which 0.6.0 got wrong. A refusal is better than the former guess, and the changelog names it. | Expected failure: `test_streams_with_their_own_sources_and_seeds_are_admitted`, and a known issue |
| `test_known_bad_ranges.py` dropped its check of the stall's kind | Any stall counted as the known issue. The old check now fails, since a step that retries inside a range shows `non_finite_gradients`. | The check, with that third kind |

### Equal or stricter

| Change | Verdict | Reason |
|---|---|---|
| `test_range_of_most_batches_so_far_stalls_with_its_reason`, and the fifth in `docs/stalls.md` | Equal test, narrower promise | The old test required a stall for the very range that an expected failure, and the promise to pass a range, required to pass. That range must now be quarantined exactly. Scattered batches and five ranges must stall, and a mutation that discounts every range fails. One range of up to about 4,000 batches can now be quarantined without that stall. |
| The expected failure of crashing ranges became tests of 12 groups | Stricter | They require the exact quarantine. The old test of 16 groups passes too. |
| The simulator's accept queue | Equal | A real probe also waits for a paused process until its timeout. The deadline is unchanged, and a test limits the extension to one. |
| `test_receive_window.py` | Equal | It checks the call after each read, and the kernel's value at the end. It fails without that call. |
| 2e0e8f4e: `assert_no_contribution`, and one warm-up less | Equal for saved steps, narrower promise | A refused process may now see one aborted step without `is_warmup`. Only its second computation may be that step, and nobody may save it. A mutation that accepts that step without a comparison fails `test_step_that_differs_from_its_warmup_is_not_saved`. The counts stay exact. |
| 3176093e: three random numbers instead of one | Equal | The tests are about a program whose results differ, which one number did not ensure. No assertion has changed. |
| The fixture of `test_relays.py` in bea6eea1 | Equal, given 85bb8aa4 | The timeouts for silence and relays have their defaults, and a test covers a late inventory at its default. The tests fail if a relay offers nothing, and if a late inventory counts as lost. |
| The expected failures of frames, manifests, the resume's copy and closed sessions became new files | Stricter | They keep the triggers, and add cases or tighter limits. |
| `test_status_marks_the_learner_with_a_slow_link` | Equal | It requires the mark on both sides of the new limit. |
| `test_checkpoint_is_recorded_only_if_every_holder_has_written_it` waits for the write | Equal | A new test bounds that delay. |
| `cold_start_checks.py`, `check_overloaded_resume`, `test_batches.py`, the other former expected failures | Stricter | They add checks. The pool's seed 211 is a new expected failure with a known issue. |
| `member_hooks.py`, `lightweight.py`, `peers.py`, the simulator's leader, and changed signatures | Equal | They follow the product. |

### Two failures of repair tests under load

No log of either failure was available, so the reviewer paused the test's process at random times. With pauses of 1.1 s, 160 runs passed. With 2.1 s, each test failed once, in 150 and 10 runs.

- `test_all_survivors_repair_once_each_result_has_a_copy[9]`: a pause also stops the sources, whose connections then exceed the 2 s for silence. The repair gives up, which is right and safe.
- `test_results_of_several_sources_and_sizes_complete_the_update` failed in the first run of its process. It is the first test of the directory, so three threads each stretched the token inside the round's timeouts. That took 0.5 s on contended cores. The fixture now does it beforehand, as a member has.

Both tests still fail if their process gets no CPU for 2 s. The reviewer tried a limit in ticks of a thread instead of the timeouts. On contended cores, 6 of 16 repairs exceeded it, while the unchanged test passed 24 of 24 runs, so it was discarded.

### Races in new tests

The reviewer found none by reading, and no run failed. Three to five test processes shared two cores, or two shared one.
The new tests of the collective and of healing ran at least 15 times, except for the large manifest and the frame limit, which ran 6 times like `tests/repair`.
Those of members with slow links ran 18 times, those of launchers and rollbacks 8, those of resumed warm-ups 3 to 6, and those of frameworks once.
The new tests in `tests/torch_adapter` were only read.

## Verdicts on the changes after 695c6063

A model reviewer, who wrote none of the changes, read every change in `tests`, `scenarios` and `src/epochfence/testing` from 695c6063 to **5944898f**.
No scenario file, checker rule or simulator excuse has changed. Nobody has reviewed the reviewer's own three edits, which are marked below.

| Change | Verdict | Reason |
|---|---|---|
| `test_module_may_read_saved_state_through_an_attribute` became an expected failure | **Weaker**, and listed as a known issue | Its fix was [undone](lightning-loader-missed-datamodule-state.md), since it hid unsaved state. The marker accepted any `AssertionError`, so also a wrong weight, a crash or a timeout. Reviewer's edit: it accepts only the refusal that names the attribute. |
| `has_common_seed = False` in `accumulating_worker.py` | **Weaker**, and listed as a known issue | The declaration makes a correct program of 0.6.0 pass, which is now refused without it. The assertions are unchanged. The existing row and expected failure had another cause, a stream's own `generator`. The worker uses the global one, and is refused only with two ranks, where a stream has 25 items: the probe reads 48, and so reaches the commonly seeded first item of the second pass. A run refused 47 items and accepted 48. Reviewer's edit: the row names that case, and `test_short_shards_with_noise_from_the_global_generator_are_accepted` is its expected failure. |
| The simulator's crashing batches send `ProgramRaised` | **Weaker** for mass exits, and listed as a known issue | `test_range_that_crashes_many_groups_at_once_is_quarantined` had silent kills, and now has exceptions. The product no longer passes the former, since it moved batches for preemptions. `test_job_passes_a_range_that_kills_many_groups_at_once` keeps that trigger as an expected failure. Only mass exits read the message, so the other scenarios are equal. No random seed has a silent crash on a batch any more. |
| `test_slow_admission.py` | Equal to 0.6.0, and stricter by one new test | Apart from that test, the file is that of 0.6.0 again. The deleted tests required the undone rule. The job's speed beside a slow learner is an expected failure again, with a known issue. The deleted admission to a stalled job is the new test's passing control. |
| 18cb6ef8: the recall, the seeded streams and the stall's kind | Stricter | They add checks. |
| 18cb6ef8: the repair fixture stretches the token beforehand | Equal | No timeout, fault or assertion has changed, and a member does the same before any repair. |
| `start_large_job` takes options | Equal | Its default is the former job. |

**Races in new tests.** `test_code_after_an_earlier_stage_sees_only_its_own_result` read the retained checkpoints once, about 20 steps into its stage.
If no checkpoint of that stage was complete yet, `min` raised a `ValueError`, which fails the test. No run showed that. Reviewer's edit: it waits for that checkpoint.
Its `rollback` command returns only after the restart, as a run with blocked restarts confirmed, so its last read has no race.
The new tests of launchers and of `ProgramRaised` ran three times on two contended cores, and `test_noisy_start.py` also passed with nine delays of one group from 0.1 to 6 s. The new tests of frameworks and of `tests/torch_adapter` were only read.

## Verdicts on the restored fault tests, and on the changes after 5944898f

A model reviewer, who wrote neither the product nor these tests, read every modification, deletion and rename in `tests`, `scenarios` and
`src/epochfence/testing` from 5944898f to **71a8d386**. No scenario file has changed. Nobody has reviewed the reviewer's own edits, which are marked.
A verdict comes from reading unless it names a run. The mutations in [the author's record](restored-fault-tests.md) were not repeated.
The original text was opened for A1, A2, A6, A7, A12 and A22. The other rows were compared with the audit's description and the diff.

### The audit's rows

"Restored" can mean an expected failure, whose bug is then still open.

| Row | Verdict | Reason |
|---|---|---|
| A1 | Restored, as expected failures | Both ran, and fail only for a stall that names the force after all groups have reported. The long scenario ends at its first power loss. |
| A2 | Restored, but **still weaker** outside the audit's list | The expected failures ran, and check the stall's reason first. d54cc93f also put a force into `durability/test_disks.py`, `durability/test_exports.py`, `member/test_standbys.py`, `scenarios/test_copied_disks.py` and `scenarios/test_runs.py`. Those have no unforced version. |
| A3 | Restored as the audit asked, and **still weaker** than 0.5.0 | The forces are counted, but one expected failure covers all of them. A change that adds stalls under the remaining excuses fails no test. |
| A4 | **Still weaker** in part | `distrusts_member` is gone, and `_is_start_recorded` remains. `test_healthy_minimum_resumes_without_an_operator` accepts any missing commit, but a passing test requires each case's reason. |
| A5 | Restored as expected failures, except one case | They check the stall's reason. The scripted case of `test_commit_messages.py` is **still missing**. |
| A6 | Restored | It has the original range and 300 s. Mutation: without a range's extra capacity, it fails with 8 of 300 batches. |
| A7 | Restored | Both kinds of corruption run for all three tests. The overwritten tensors had lost the original's checks of the group's detail and of `checksum_mismatches == 1`. Reviewer's edit: both are back. |
| A8 | Restored for the quick seeds | Other seeds still get the allowance, and the summary counts it. |
| A9 | **Still weaker** | The default runs only as an expected failure, and the variable remains until that bug is fixed. |
| A10 | **Still weaker** | The promise is back, and the test is an expected failure. |
| A11 | Restored, as an expected failure | The three runners still declare the option by default. |
| A12 | Restored | P6 has exactly the words of 9abe402, and the drained launcher's expected failure is a normal test. |
| A13 | Restored, as expected failures | Three statements have a control each. |
| A14 | Restored | A mutation that always declares the option fails a test. One that refuses the read inside a hook of `save_state` passed the tests that were tried, since that hook's test declares the option. Reviewer's edit: the undeclared test has such a hook, and fails for that mutation. |
| A15 | Restored, as an expected failure | It was racy; see below. |
| A16 | Stricter than before | It has 8 steps instead of the audit's 16. New shares arise only after a saved step that 8 divides, so no timing can cause a false violation. |
| A17, A18, A20, A21 | Restored | A17's order is separate code for the same algorithm. |
| A19 | Restored as the audit asked | Forced starts are counted, and no test bounds their number. |
| A22 | Restored | The member runs the warm-up check. Mutation: if failed epochs are not counted, it fails. |
| A23 | **Still weaker** | Seed 295 is still outside the quick seeds, now with two more expected failures. |
| A24 | Restored, with four expected failures | They ran, and require the last step on at least two groups first. |
| A25 | Restored, with one gap | `wait_for_groups` requires a step within 60 s, but the wait for a stuck machine's spare requires none. `test_deadlines.py` has that stall as an expected failure. Seed 112 fails in 0.6.0 and passes now, with 8 faults in both. Mutation: seed 211 fails with `NEW_TERM_SECONDS = 0`. |
| A26 | Stricter than before | It matches a recorded kill by group and time, not by process. The benchmark was not run. |

### Weaker

| File | What was lost | Now |
|---|---|---|
| `monitoring/test_known_clock_jump.py` became `test_clock_jump.py` | The new test runs for 10 s after the jump. The old one was run and **still fails**, although its known issue was deleted: a jump with no stored time after it counts as an outage. | Reviewer's edit: that case is an expected failure and a known issue again. |
| `launcher/test_bad_programs.py`, `member/test_state_writes.py` | One group's single write through an alias was refused, and is now undone with a warning. | This is the deliberate cost of healing a burst of flipped bits, and a documented limit. New tests require the warning, and the refusal for the only group, for two groups and for a second change. |
| `launcher/test_foreign_faults.py`, in 495d3e4e | For load, the cordon beside a long step became a forced one at the job's minimum, and lost the check of its exit code. | Reviewer's edit: that check is back. An unforced cordon beside a long step is **no longer tested**. |
| `launcher/test_random_faults.py`, which is new | A member's fault did nothing if the previous fault had ended the drawn process. | Reviewer's edit: it then takes another group's process, with the same draws. Its checks of values, batches and exits are strict. It has no fault log, so the checker judges no removal. |

### Equal or stricter

| Files | Verdict | Reason |
|---|---|---|
| The checker's `batches.py`, `epochs.py`, `evidence.py`, `leader_log.py`, `messages.py`; `reference_report.py` | Stricter | See A16, A17 and A26. |
| The simulator's `operator.py`, `supervision.py`, `initial_state.py`, `job.py`, `runner.py`, `service.py`, `disk_losses.py`, `store.py`, `pool/runner.py`, `pool/job.py` | Stricter | They remove an excuse, and add counters, faults and an invariant. |
| The simulator's `member.py` and `pool/launcher.py`; `test_incomplete_voters.py` | Equal | They follow the product. That test passes through the simulated launcher's copy of the fix, and `test_foreign_faults.py` tests the real launcher. |
| `pool/test_known_positions.py`, `test_lightning_repeated_hooks.py`, and the two programs that left `test_known_framework_programs.py` | Equal or stricter | The old triggers were run on the new code, and pass. |
| `launcher/test_flipped_bits.py`, `member/test_multi_bit_corruption.py` | Stricter | They require a heal, and keep the exit for a second burst. The flipped group is now group 0, which is always a member. |
| Expected failures that became tests: `test_known_outage_stalls.py`, `test_subscriptions.py`, `test_task_cancellation.py`, `test_required_stalls.py`, `test_known_pool_recoveries.py`, `test_pool_seeds.py`, `test_known_programs.py`, `test_attribute_trials.py`, `test_stream_partitions.py`, `test_lightning_data.py`, `test_incomplete_updates.py`, `test_known_recoveries.py`, `test_known_stalls.py`, `test_last_checkpoints.py`, `test_slow_admission.py` | Stricter | They keep their triggers. The remaining cases are new expected failures. |
| `test_partitions.py`, `test_restore_points.py`, `test_accelerate_scripts.py` | Stricter | Their markers accepted any exception. |
| `test_outdated_service_logs.py`, `test_frames.py`, `test_rollback_restarts.py`, `test_assignments.py`, `test_absences.py`, the other two edits of `test_foreign_faults.py` | Equal | They follow a new text, a fixture or an import, or remove a race. |
| All other modified files | Stricter | They belong to a row above, or only add cases. |

### Races

`test_removed_contributor_keeps_the_inner_step_of_its_saved_batches` failed when the reviewer delayed group 2 by 5 s in step 4, since the group was removed as late.
Reviewer's edit: the test's service removes no late group, and the wrong result waits for an epoch of all groups. It passes with that delay, and with 5 s before a start or a first computation. Its comparison is unchanged.

A selection of 173 new and changed tests of 3d6e620a, with threads or processes, ran twice with eight workers on three cores without a failure. That is too few runs to exclude a rare race.
It covered the launcher's faults, flipped bits, state writes, noisy resumes, frames, the defective product and the unforced power losses. Most new tests of frameworks, torchtitan and `tests/torch_adapter` were only read, and the new simulated scenarios were not reviewed.
Tests with the default timeouts still assume that no process stops for 1 s, as most older ones do.
The reviewer's edits of DiLoCo's test and of the overwritten tensors then passed 12 runs, four at a time on three cores.

## Verdicts on the changes after 71a8d386

A model reviewer, who wrote neither the product nor these tests, read every change and every new file in `tests`, `scenarios` and `src/epochfence/testing`
from 71a8d386 to **76f3614b**. That includes the previous reviewer's edits. No scenario file, simulator excuse or checker rule has changed.
Nobody has reviewed this reviewer's two edits, which are marked. A verdict comes from reading unless it names a run.

### Weaker

| File | What was lost | Now |
|---|---|---|
| `torch_adapter/test_models.py` | The correct program with a TorchScript submodule got a declaration, since it is now refused without one. No expected failure or known issue said so. Release 0.6.0 crashed on it. | Reviewer's edit: the unchanged program is an expected failure that accepts only this refusal, with a known issue. |
| `frameworks/test_lightning_repeated_hooks.py` | `CountingCallback` passed, and is an expected failure. The old file was run: that resume **trains a wrong weight** without a warning. Its author reports the same for 0.6.0. | **Still weaker**, and listed in the known issues and the README. The new `max_grad_norm=10` hides nothing, since the Trainer's old case passes without it. |
| `frameworks/test_slow_callbacks.py` | The Trainer's epoch hooks count as callbacks instead of extensions. Nothing requires any more that a group stays if it alone is slow there. | **Still weaker** in that respect, and stricter for a hang. The two requirements exclude each other, and the manual describes the new one. |
| `scenarios/test_last_upload.py` | A restart into an earlier loop needed no store, and now waits for one that has not failed. | It is stricter for a working store, whose seal it requires. A slow store is an expected failure with a known issue. |

### The previous reviewer's edits

| File | Verdict | Reason |
|---|---|---|
| `torch_adapter/test_diloco.py`, `diloco_worker.py` | Equal | The longer timeouts and the disabled late removal apply to one test, whose subject is a removal for a checksum. It still requires that removal, and its comparison is unchanged. |
| `monitoring/test_clock_jump.py` | Stricter | The three cases keep both bounds, and the open case is back with a control. |
| `launcher/test_random_faults.py` | Stricter | The draws are the same, and a member's fault now selects a running process. |
| `launcher/test_foreign_faults.py`, `member/test_multi_bit_corruption.py`, `frameworks/test_lost_main_process.py` | Stricter | They add assertions. |

### Equal or stricter

| Files | Verdict | Reason |
|---|---|---|
| `launcher/test_machine_setups.py`, `launcher/test_run_end.py` | Stricter | Their markers accepted any exception. |
| `member/test_known_wrong_results.py` | Stricter | The expected failure must now train, and may not be refused. |
| `torch_adapter/test_attribute_admissions.py` | Equal | It follows a signature. |
| `frameworks/test_lightning_datamodule_loads.py`, `launcher/test_busy_drains.py`, `launcher/test_moved_groups.py` | Stricter | They add cases, and the changed helpers behave as before for the old ones. |
| `scenarios/test_known_recoveries.py`, `uploads/test_bucket_process.py` | Stricter | They add a parameter's value. |
| In `launcher`: `test_pool.py`, `test_restored_backup.py`, `test_subscriptions.py`. In `scenarios`: `test_ended_computations.py`, `test_incomplete_updates.py`, `test_known_losses.py`, `test_launcher_drains.py`, `test_slow_admission.py`, `test_slow_callbacks.py`, `test_transient_exceptions.py`. Also `member/test_warmup.py`, `monitoring/test_known_misreports.py`, `pool/test_deadlines.py`, `torch_adapter/test_attribute_trials.py`, `torch_adapter/test_diloco_rules.py`, `uploads/test_index.py`. | Stricter | They only add tests. |

### Races

`test_last_launcher_of_a_crash_loop_gives_up` was racy. If its flag appeared between the two groups' checks, group 0 kept its submitted gradient and never raised, so the wait for its launcher timed out.
A delay of group 1 reproduced that. Reviewer's edit: the first process of a step decides for all. The test then has its expected failure with that delay too, and its assertions are unchanged.

Most new tests with threads or processes ran two to six times, with three to nine test processes on three or four cores of a loaded machine, and none failed. That is too few runs to exclude a rare race.
The new launcher tests of drains, signals and lost siblings also passed with pauses of 3 to 12 s between their actions. The new tests of Lightning and the Trainer, and most of those without processes, were only read.

## Verdicts on seven more files, from ccd36c22 to e835f828

A model reviewer, who wrote none of the code, read these diffs and ran the six test files once: 86 passed, with 4 expected failures.
The simulator's file was only read, and the old versions were not run.

| File | Verdict | Reason |
|---|---|---|
| `testing/simulator/service_aggregator.py` | Equal | It follows the product's new probe, and removes no fault or check. A paused leader now answers if it resumes within the timeout, which is more lenient but matches an accept queue. Deliveries are sent as before, so the product's new splitting of large batches is not simulated. |
| `scenarios/test_audit.py` | Stricter | It adds five tests. The helper's new parameters default to the old values. |
| `scenarios/test_bad_ranges.py` | **Weaker** in one limit, otherwise stricter | The `bad_batches` stall is checked after 120 s instead of 60 s. Both of its new workloads had that stall at 60 s in the reviewer's run, and the lead has since restored that limit. The old workload, `30:330`, must now be quarantined within 300 s, as the manual's new rule implies. The other changes add cases. |
| `scenarios/test_first_restore_point.py` | Stricter | The expected failure must now pass, with the same script and seed. |
| `scenarios/test_full_disks_at_run_end.py`, formerly `test_known_disk_failures.py` | Stricter | The expected failure must now pass, with the same steps and condition. |
| `scenarios/test_logged_conflict.py` | Stricter | It only adds tests. Its one force is the remedy under test. |
| `scenarios/test_stage_faults.py` | Stricter | The old test keeps its 12 seeds, final steps, last fault step and timeouts. A new test injects faults until the last step. Four of its 13 seeds are strict expected failures, which still require two groups to finish at the final step. |

## Verdicts on the changes after 7acde37c

A model reviewer, who wrote none of the changes, read every modification and rename in `tests`, `scenarios` and `src/epochfence/testing` from 7acde37c to **2483c52c**,
and the changes of the known issues, the README and the guarantees. No file in `scenarios` and no rule of the checker has changed. Of the new files, only `test_pending_batches.py` was read whole, and of the others their later edits.
The versions of 7acde37c of twelve changed test files ran against the product of 13edac03, that of `test_equivalence.py` only with its two validating cases. "Old form" refers to that run, and any other verdict comes from reading.
Nobody has reviewed the reviewer's edits, which change no product code.

### A regression that the review found

Seed 59000000088 fails; the reviewer ran the first 200 seeds of that range, and CI runs 40. An index write fails in an outage, the outage ends, and the job then needs a force. The service refuses it until the seed's timeout, with `may be sealed and is unreachable`, although its reads succeed.
Only a write clears `IndexView.error`, and the stalled service makes none. Commit c45ed5bf has extended `find_force_obstacle` to a recovered service; with the previous condition, the seed passes. It also passes if the service restarts. The next 800 seeds pass.
The review added the expected failure `test_force_is_accepted_after_an_outage_of_the_store_has_ended`, and did not try it on real processes. It has [since been fixed](force-refused-after-store-outage.md).

### Weaker, and restored

| File | What was lost | Now |
|---|---|---|
| `torchtitan_trainer/program.py`, `torchtitan_trainer/test_equivalence.py` | **The reference was fitted to the product.** The old form fails for the surviving group at step 5, with 7.483 instead of 7.630. The test is stricter for the restarted group, and its reference uses torchtitan's own builder. | An expected failure against unmodified torchtitan, which first requires an equal first validation. The known issues and the README list it. |
| `frameworks/test_lightning_datamodule_loads.py` | An expected failure for a correct weight now requires a refusal. That is right for its program, which copies the value in its constructor. But the deleted known issue was about a copy in `train_dataloader()`. That program was run: plain Lightning resumes it exactly, and the job refuses it. | `test_resume_restores_a_value_that_the_dataset_has_copied` is an expected failure with that program and a control, and has a known issue. |
| `launcher/test_restored_backup.py` | The old trigger, one status and no further evidence, became a case that must *not* rename. The fixed case is tested, but the remainder had no test, and its row omitted a job that ends between the listing and the next status. | The expected failure `test_run_that_ends_at_once_renames_a_later_export`, and a corrected row. |
| `uploads/test_bucket_process.py` | It only adds a test, whose timeout of 1 ms hides that the real one gives 48 minutes. The known issue was deleted. | The row is back, with the expected failure `test_hung_child_is_replaced_once_its_caller_has_timed_out`. |
| `frameworks/test_epoch_start_values.py`, which is new | 433cfd03 undid a fix, deleted the tests of its class, and made four cases expected failures. Three also lost two of their three kills. Without their triggers, all pass. | The three kills are back. The bugs are open and listed. |

The change of torchtitan's validation is defensible: the groups no longer report different losses for one step, the journal rejects saving the position for a concrete reason, and the changelog names it.
But it changes the reported loss of jobs without a fault, so it trades one difference for another, and is no complete fix.

### Equal or stricter

| Files | Verdict | Reason |
|---|---|---|
| `scenarios/test_stage_faults.py` | Equal | Seed 127 passes by changed timing, not by a fix, and must now pass. Seeds 0, 4 and 8 keep the expected failure. Of seeds 100 to 159, three show the issue, and none fails the other assertion. |
| `uploads/partitioned_job.py` | Equal in safety, more lenient in time | The losing service gets a further wait to begin its recovery, for which no limit is promised. The observation for a fork only becomes longer. The old form passed six of six runs, so the wait hides no regression. |
| The simulator's `store_checks.py` | Stricter | The new check follows all old ones, so their draws are unchanged. Its exemption reads the product's own `may_be_sealed`, but none of its 13 runs in 200 seeds used it. That case has an expected failure. |
| The simulator's `job.py` and `member.py` | Equal | They add a fault, which is off by default. |
| `torch_adapter/test_attribute_trials.py` | Stricter in results, **weaker in cost** | The old form fails only for four fixed expected failures, an exact metric instead of NaN, the preview's third computation, and a refusal instead of a dropped step. The manual states that cost, and the refusal is a known issue with an expected failure. |
| `scenarios/test_known_recoveries.py`, `member/test_interface.py` | Equal together | `test_rank_gets_on_saved_once_per_step` counted the core's effects, which still repeat. The same scenario now requires an adjacent, equal repetition with no computation of that step, and a second test requires the Replica to omit it. No test joins both halves, or checks that the job's id stays equal. |
| `frameworks/test_known_framework_programs.py` | Stricter | The old trigger of `gather_for_metrics` must be refused, and a computed value is the new one. The random numbers keep their expected failure, with a second trigger. |
| `frameworks/test_lightning_repeated_hooks.py` | Stricter | The old form ran again after 433cfd03. Its `CountingCallback` with an integer still fails as expected, so the change to a float hides nothing. Its other two rewritten cases pass. |
| `scenarios/test_pending_batches.py`, which is new | Strict for gaps | Its edit only splits a helper and adds a case. Most cases allow 600 s; one requires a minute, and the slower search is a known issue. |
| `scenarios/test_last_upload.py`, `member/test_known_wrong_results.py`, `torch_adapter/test_parameter_changes.py` | Stricter | Expected failures must now pass, and their old forms do. The restart's limit fell from 59 s to 25 s. The fix for a replaced hook was later undone; see below. |
| `torchtitan_trainer/test_known_reports.py`, `unreported_step_program.py`, and `test_validation_samples.py`, formerly `test_known_validation.py` | Stricter | Expected failures must now pass, and the token count must be exact. |
| `simulator/test_seeds.py` | Stricter | It adds three seeds. The new member of `REPEATED_FORCE_SEEDS` was in no tested range. |
| `launcher/test_last_checkpoint_kills.py`, `scenarios/test_interrupted_stops.py`, `durability/test_stored_data.py`, `torch_adapter/test_stored_job.py`, `torch_adapter/test_diloco_stored_job.py` | Stricter | They add cases, and the old ones keep their values. |
| In `frameworks`: `test_common_programs.py`, `test_lightning_batch_end.py`, `test_trainer_scripts.py`. In `launcher`: `test_foreign_faults.py`, `test_known_stage_failures.py`, `test_lost_siblings.py`, `test_member_signals.py`. In `scenarios`: `test_drain_copies.py`, `test_incomplete_updates.py`, `test_slow_callbacks.py`. In `torch_adapter`: `test_attribute_admissions.py`, `test_stream_finalizers.py`. In `uploads`: `test_index.py`, `test_rebuilding.py`. Also `pool/test_deadlines.py` and `protocol/test_service_log.py`. | Stricter | They only add tests. |
| Later edits of the new `pool/test_idle_spares.py` and `scenarios/test_other_deployment.py` | Stricter | They add tests and an assertion, and retain fewer uploads. |
| Commit 7a37c855, `launcher/test_member_signals.py` | Equal | All groups now raise in the same step, as the test intended. Its assertions are unchanged, and it ran as an expected failure. |
| Commit abbefa40, `torch_adapter/test_models.py` | Stricter | It adds an expected failure that accepts only the TorchScript refusal, and that ran. |
| `docs/guarantees.md` | Stricter | Its only changed sentence narrows an exception to computed values. |

Every other deleted or narrowed row of the known issues has a passing test for its fixed part, and a row for its remainder.

### Changes after 433cfd03

These verdicts amend those above. No test below is weaker than at 7acde37c, and each reopened bug has a known issue. The wrong results are in the README too.

| File | Verdict | Reason |
|---|---|---|
| `pool/test_idle_spares.py`, in 1bb9a4f3 | Open again | The replacement of two machines without the log is an expected failure, with the same faults and limit. Another test now requires the opposite, a disputed claim, since the relaxed rule could fork a saved step. |
| `torch_adapter/test_parameter_changes.py`, in 02703f65 | Open again | The replaced hook has its expected failure of 7acde37c, and the passing cases remain. |
| `torch_adapter/test_attribute_trials.py`, in 02703f65 | Open again | Three cases that required a refusal after a read of the parameters became four expected failures, which compare the exact values and have controls. The other changes add tests. |
| `simulator/test_last_upload_seeds.py`, in 2483c52c | Stricter | The reviewer's expected failure must now pass, with the same seed, and did. The product's fix was not reviewed. |
| `simulator/test_seeds.py`, `scenarios/test_other_deployment.py` and `uploads/test_rebuilding.py`, in 2483c52c | Stricter | They only add tests. Seed 7701436 is an expected failure of the simulator's own check, which is unchanged. |

## Verdicts on the changes after 2483c52c

A model reviewer, who wrote none of the changes, read every modification in `tests`, `scenarios` and `src/epochfence/testing` from 2483c52c to **11487b24**.
No file was deleted or renamed, and no scenario, simulator excuse or rule of the checker has changed. No check had to be restored.
The reviewer ran `test_spare_disks.py`, the new test of `test_idle_spares.py`, and the two tests of `test_attribute_trials.py` whose markers changed, once: 15 passed, with 3 expected failures.

| File | Verdict | Reason |
|---|---|---|
| `tests/torch_adapter/test_attribute_trials.py` | Stricter in results, **weaker in accepted programs** | Four expected failures for an old copy must now pass, and three refusals are back. In exchange, the two passing cases of `test_log_before_a_break_saves_its_step` became strict expected failures. They keep their programs and assertions, and have controls and a known issue. Release 0.6.0 ran both programs, so this is an open regression. |
| `tests/pool/test_idle_spares.py` | Stricter | It only adds a test, whose trigger is a strict expected failure with a known issue. |
| `tests/scenarios/test_other_deployment.py` | Stricter | It only adds two tests. Their forces are the behaviour under test. |
| `tests/uploads/test_rebuilding.py` | Stricter | It only adds a test. |
| `tests/pool/test_spare_disks.py`, which is new | Stricter | Its expected failure must now pass, with the same seed, faults and condition. |

### The previous reviewer's edits

| File | Commit | Verdict | Reason |
|---|---|---|---|
| `tests/frameworks/test_lightning_datamodule_loads.py` | 7d3b5c56 | Stricter | It adds an expected failure with a control. A wrong weight still fails the test. |
| `tests/launcher/test_restored_backup.py` | 7d3b5c56 | Stricter | It adds an expected failure with a control. |
| `tests/torchtitan_trainer/program.py`, `tests/torchtitan_trainer/test_equivalence.py` | 7d3b5c56 | Equal | The default of `does_reference_rewind` keeps the behaviour of all existing cases. |
| `tests/torchtitan_trainer/test_validation_samples.py` | 7d3b5c56 | Stricter | It adds an expected failure against unmodified torchtitan. |
| `tests/uploads/test_bucket_process.py` | 7d3b5c56 | Stricter | It adds an expected failure. |
| `tests/frameworks/test_epoch_start_values.py` | a4758e8a | Stricter | The kill at step 6 remains, and those at steps 2 and 8 are back. |
| `tests/simulator/test_last_upload_seeds.py` | a4758e8a | Stricter | It adds a seed, which must pass since 2483c52c. |

All 44 files that were modified or deleted from 7acde37c to 11487b24 have a verdict in this section or the previous one.
The previous one names these only by file name, so here are their paths:

- `src/epochfence/testing/simulator/job.py`, `src/epochfence/testing/simulator/member.py` and `src/epochfence/testing/simulator/store_checks.py`
- `tests/frameworks/test_common_programs.py`, `tests/frameworks/test_lightning_batch_end.py` and `tests/frameworks/test_trainer_scripts.py`
- `tests/launcher/test_known_stage_failures.py` and `tests/launcher/test_lost_siblings.py`
- `tests/scenarios/test_drain_copies.py`, `tests/scenarios/test_incomplete_updates.py` and `tests/scenarios/test_slow_callbacks.py`
- `tests/torch_adapter/test_stream_finalizers.py`
- `tests/torchtitan_trainer/test_known_validation.py` and `tests/torchtitan_trainer/unreported_step_program.py`

### The product's change in e1872b5f

By the code, [counting a pool's empty disks as one](spares-counted-as-lost-disks.md) drops no claim that the old code kept. `empty_groups` is a subset of `lacking`, so the count can only fall, and the other conditions are unchanged.
A kept claim can stall the job, but the reviewer found no path on which it loses a step. The old rule still applies whenever `has_pool` is false, and the reviewer showed no loss in either of these cases:

- `JobState.inherit_from` does not copy `has_pool`. Each new term of the same process clears it until the next `MachineReport`, even if launchers have reported before.
- After the takeover in `test_spare_disks.py`, a trace showed the service reviewing claims with all five reports, 0.5 s before `has_pool` was set. So running groups can report before any launcher does.
