# The restored fault tests

**Problem.** A model's audit of the changes from 0.5.0 to 0.6.0 found 26 tests and checks that had been weakened or fitted around a failure (rows A1 to A26).
A7, A12 and A25 were repaired with their bugs, and are not covered here. No product code changed for the others, so **no stall below is fixed**.
"Expected failure" means a strict one that accepts only `BrokenPromiseError`. Paths are under `tests/`.

| Row | What was restored | Test | Result | Commit |
|---|---|---|---|---|
| A1 | Both scenarios without their forces, on real processes. The run ends at the first stall in which all groups have reported. | `chaos/test_scenarios.py::test_power_loss_with_lost_disks_resumes_without_a_force` | 2 expected failures | 385beab2 |
| A2 | The scripts and tests without `force-unproven`, the standby's takeover, and the kept job id | `scenarios/test_unforced_recoveries.py`; `launcher/test_outdated_group_count.py` | 31 and 1 expected failures | 385beab2 |
| A2 | The adoption rules without a force, with a log that has its last epoch but no later commit | `test_script_with_the_proposing_log_needs_no_force` in the first file | 15 pass | 385beab2 |
| A3 | Forces within P7's disk losses are counted separately. A tie uses the id that the simulator gave the process, not the service's state. | `simulator/test_seeds.py::test_faults_that_p7_tolerates_need_no_force`; `simulator/test_supervision.py` | Expected failure; the counter's test passes | 6b4da803 |
| A4 | `distrusts_member` is deleted. The expected failures of that file accepted any exception, and now accept only the stall. | `scenarios/test_required_stalls.py` | Expected failure | 6b4da803 |
| A5 | Two groups outvote a corrupt acknowledgement. | `test_two_groups_outvote_a_corrupt_acknowledgement` in the file of A2; `member/test_recovery.py::test_two_groups_replace_a_corrupt_acknowledgement_that_no_report_refutes` | 2 and 1 expected failures | 385beab2, a3a0e39a |
| A6 | The range 30:330 had returned in ea8e492c, with 750 s. It has its 300 s again. | `scenarios/test_bad_ranges.py::test_early_range_is_quarantined_within_one_second_per_batch` | Passes | 385beab2 |
| A8 | A wait that needs the allowance beyond its timeout is counted, and the quick seeds and seed 2806 must have none. | `simulator/test_seeds.py`; `simulator/test_supervision.py::test_wait_beyond_60_seconds_is_counted` | Pass; the bug keeps `simulator/test_known_hang_delay.py` | 6b4da803 |
| A9 | Nothing: the same test already runs with the default warm-up check. | `member/test_stalled_admission.py` | Expected failure | Earlier |
| A10 | The "Progress" limit covers only replays again, so a slow fetch is a known issue. | `scenarios/test_slow_admission.py::test_learner_behind_a_slow_link_is_admitted_or_leaves_the_job_its_speed` | Expected failure, unchanged | 10fb0ba0 |
| A11 | Nothing: the false declaration already had its test and its known issue again. | `scenarios/test_known_recoveries.py::test_grown_job_does_not_restart_as_a_new_one` | Expected failure | 70cbf736 |
| A13 | An exit with code 0 outside `join_job()` ends the run. Its known issue is back. | `frameworks/test_accelerate_run_ends.py::test_exit_with_code_zero_ends_the_run` | 3 expected failures, 3 controls | 10fb0ba0 |
| A14 | `Training` no longer sets `best_effort_main_process`. Of 251 tests in the files that use it, 15 need it and declare it. | `frameworks/` | Pass | 10fb0ba0 |
| A15 | The reference that keeps a removed contributor's inner step, with a deterministic trigger and a known issue | `torch_adapter/test_diloco.py::test_removed_contributor_keeps_the_inner_step_of_its_saved_batches` | Expected failure; the control equals the other reference | 10fb0ba0 |
| A16 | New inputs need a leader's declaration, and new shares must be 8 steps apart. | Two defects in `checker/test_defective_product.py` | Pass | 4afdfef4 |
| A17 | The checker has its own order of streams, and compares `list_digest`. An import contract forbids the service's and the members' packages. | `checker/test_edited_histories.py` | Pass | 4afdfef4 |
| A18 | Both mutations match their rule's text, per format. | `checker/test_edited_histories.py` | Pass | 4afdfef4 |
| A19 | Forced starts are counted in the summary. | `simulator/test_supervision.py::test_start_without_the_initial_state_of_group_0_is_counted` | Passes | 6b4da803 |
| A20 | Every frame test also runs the resumable path. The scripted peer sends INVENTORY and READY. | `collective/test_frames.py` | 76 pass | 8a4c5453 |
| A21 | A process also belongs to a workspace by an inherited variable. | `launcher/test_processes.py::test_process_with_another_working_directory_is_alive` | Passes | 8a4c5453 |
| A22 | The crashing member runs the warm-up check, and blocks on the `contribution` flag. | `monitoring/test_stall_views.py`, `repeated_failures` | Passes | 8a4c5453 |
| A23 | Seeds 295, 7000031 and 2481, each with repeated forces | `simulator/test_seeds.py::test_bad_batch_after_a_force_resumes_within_the_timeout` | 3 expected failures | 6b4da803, a3a0e39a |
| A24 | A last stage of 30 steps, with faults until its end | `scenarios/test_stage_faults.py::test_short_last_stage_survives_random_kills_until_its_end` | 9 pass, 4 expected failures | 385beab2 |
| A26 | Only a kill in the fault log explains a removal, without a tolerance. | `cli/test_reference_benchmark.py::test_only_a_recorded_kill_explains_a_removal` | Passes | 8a4c5453 |
| Noisy resumes | Two groups, of one and of two ranks, resume twice with at most one restart each. | `member/test_warmup_check.py::test_noisy_program_of_two_groups_resumes` | Passes | 10fb0ba0 |
| Seed 40000000112 | It passes, but **not by a fix**: it now draws 4 faults instead of 18. Seed 2481 has its stall, also in 0.6.0. | `simulator/test_seeds.py` | Passes | 6b4da803 |

## Where the repair differs from the audit's

- **A3 and A4:** `lacks_log`, `has_refuting_copy`, `may_be_old` and `_is_start_recorded` remain, so their stalls are counted and fail no seed.
- **A5:** the scripted case of `test_commit_messages.py` is not restored. Without a digest of the update function, its messages equal those of a changed `apply_update`, which must stall.
- **A16:** the audit proposed 16 steps. The service compares medians of 16 steps every 8 steps and keeps its samples, so 16 would fail correct jobs.
- **A17:** the order is separate code for the same algorithm. It detects a change of the product's, but not a mistake in the design.
- **A21:** a start time or a pidfd needs the process to be alive when the test learns its id, but the ids come from logs.
- **A26:** a kill is still matched by group and time. Clock skew between machines can now only matter by the recorded times. The benchmark itself was not run.

## Each check can fail

| Change | Tests that failed |
|---|---|
| The previous `epochs.py` and `batches.py` of the checker | Both defects of A16, and the edited `list_digest` in three formats |
| Another hash multiplier in the product | 3 of the 7 comparisons of A17 |
| The checker without the two rules of A18 | All 6 |
| A resumable operation ignores a frame's `start` | The resumable case of A20, and not the plain one |
| The previous `is_alive` | The test of A21 |
| A tolerance of 0.1 s | The test of A26 |
| A process forgets that its program is noisy | Both noisy resumes |

No mutation was run for A6, A14 and A22, whose assertions are unchanged.

## Figures

Seeds 0 to 2615 took 568 forces, of which **383 followed faults that P7 tolerates**. Two seeds needed a forced start, none needed the allowance for hangs, and seeds 295 and 2481 failed.
No seed failed for the deleted excuse, and seed 1027930, for which it was added, no longer takes a force.
With the short last stage, 18 of the seeds 0 to 417 leave one group waiting after the others have finished. All other groups reach the last step.
