# Protocol tests without patched source text

## Problem

Forty tests replaced text in a function's source, and 19 of them then searched up to 3,000 simulator
seeds, from a pinned one, for a failure. They read the service's private fields, so every rename
broke them.

## Options

| Option | Result |
|---|---|
| Scenario files for everything | Right for faults that span processes, since the invariants run too. Orders such as "a watchdog's message without a session" would need one command each. |
| Scripted messages to one machine | About 60 cases run in under a second. They passed unchanged when the service's state was split into components. They cannot check what ranks and disks do. |
| Both (chosen) | Files for whole jobs, scripted messages for one machine's decisions, and one wrong event per invariant. |

No test now shows that the random fault mix reaches each defect. The scripted tests reach it always.

## Mapping

Each defect was put back in a copy of the source, and the named test failed. Names lack `test_`.

| Defect | Test in `tests/scenarios/` |
|---|---|
| A link timeout removes the peer of a silent group | `peer_of_a_group_that_receives_nothing_is_not_removed` |
| A drained incarnation's position is kept | `position_of_a_drained_incarnation_is_discarded` |
| Lost contributors vote on a hang | `hung_group_is_removed_from_an_adopted_step` |
| A failed snapshot is offered again | `stalled_job_offers_the_checkpoint_after_a_copy_of_the_saved_step_fails` |
| A silent group that acknowledged stays | `silent_group_is_removed_although_it_has_acknowledged` |
| A dead learner blocks a hold | `ready_learner_is_admitted_although_another_one_dies_during_the_hold` |
| A watchdog keeps a group without a session | `busy_group_without_a_session_does_not_block_an_epoch_change` |
| Unreachable groups return at once | `unreachable_groups_are_not_readmitted_by_the_epoch_that_removes_them` |
| Timeouts do not grow | `link_timeout_grows_until_a_congested_step_is_saved` |
| A final step overtakes the report | `new_final_step_follows_a_report_that_waits_for_its_sync` |
| A replay passes the recovered step | `replay_beyond_a_recovered_saved_step_is_stopped` |
| A storage failure is lost with the session | `storage_failure_is_repeated_in_the_next_session` |
| A job id refuses a higher term | `service_without_an_epoch_is_fenced_by_a_higher_term_of_another_job_id` |
| A first proposal's job id is dropped | `job_id_of_a_first_proposal_is_adopted` |
| A newer disk refutes a claim | `missing_acknowledgement_refutes_a_claim_only_on_a_disk_of_that_epoch` |
| An incomplete step 0 stays claimed | `step_zero_is_chosen_again_if_three_groups_lack_its_acknowledgement` |
| A failed heal drops the claim on step 0 | `step_zero_that_may_be_saved_is_kept_after_a_failed_transfer` |
| An earlier term's write counts | `checkpoint_write_of_an_earlier_session_is_ignored` |
| A reported attempt is exceeded | `attempt_of_a_late_report_is_adopted` |
| A learner's updates are deleted | `updates_are_retained_for_a_learner_that_is_25_checkpoints_behind` |
| Another epoch's commit is adopted | `only_a_commit_of_its_own_epoch_saves_the_applied_step` |
| Commit with a missing acknowledgement | `step_is_saved_only_with_the_last_acknowledgement` |
| Commit despite a mismatch | `tie_repeats_the_attempt_in_the_same_epoch` |
| No rollback | `applied_update_is_kept_only_if_the_next_epoch_adopts_it` |
| Admission without a checksum match | `learner_with_another_checksum_does_not_enter_the_epoch` |
| An old attempt's acknowledgement counts | `stale_acknowledgement_changes_nothing` |
| A lower term is kept | `commit/saved-step-survives-two-recoveries.txt` |
| An epoch starts beside an open transfer | `commit/tie.txt` |
| An epoch starts below the minimum | `commit/adopted-update-is-lost.txt` |
| An unsynced epoch starts | `recovery/empty-group-is-no-voter.txt` |
| Recovery without proof | `recovery/empty-group-is-no-proof.txt` |
| A possibly saved step is replaced | `update_that_may_be_saved_stays_adopted_after_a_tie` |
| Acknowledgement before the sync | `acknowledgement_is_sent_only_after_its_sync` |
| An unwritten checkpoint is recorded | `checkpoint_is_recorded_only_if_every_holder_has_written_it` |
| Updates after the checkpoint are deleted | `recovery/forced-recovery-is-not-repeated.txt` |
| A removed group's batch is lost | `update_that_only_a_dead_group_holds_is_not_adopted` |
| A batch is issued twice | `commit/corrupt-weights.txt` |
| Silent groups stay | `commit/adopted-update-is-lost.txt` |
| An all-reduce continues after a rank failed | `failed_all_reduce_of_one_rank_cancels_those_of_the_others` |
| A silent member's initial state is kept | `unsaved_initial_state_that_only_a_silent_member_holds_is_replaced` |

Two first drafts passed with their defect. The stripe scenario killed a group that had already
written its stripe. The deferral scenario never deferred, because the simulated learner reported
its estimate one heartbeat too late.

## Findings

- A member that fetched an adopted update for over 30 s was removed as hung, despite progress.
- Time in which nobody fetched counted towards the fetch timeout, so a slow `apply_update` could
  make the service drop an adopted update.
- If all members were silent, none waited, so none was removed and `recover --force` refused (2 of
  8,000 seeds). Removing them after the heartbeat timeout would cost a rollback after every pause of
  a whole epoch, and no epoch can start without one of them. The progress timeout is used instead.
- A bit that an epoch of one group saves makes replays across that step fail. Seeds used to end
  there, which hid this limit.
- A rank missed its `Release` in 2 of 22,000 seeds, because a simulated reset overtook earlier data
  on a network without loss. The model now keeps TCP's order. If the packet is really lost while
  rank 0 exits, that rank still waits for a new rank 0.
- Another 18,000 seeds had five failures. In two, silent members kept the job below its minimum, and
  the learner was offered an incomplete checkpoint forever although survivors held the saved step.
  In one, a forced recovery reused the number of an epoch that a surviving rank had entered; reports
  now name it. In two, one rank failed to replay a flipped bit while the others kept the snapshot
  leased. The model now ends the whole group, as the launcher does. A supervisor that restarts
  single ranks would still repeat that heal.
- Those seeds reached 8,542 drains, 1,450 forced recoveries (75 abandoned saved steps), 159 link
  timeouts and 17 deferred admissions, counting each seed once.

## Old disks, stops and standbys in the simulator

Combining an old group disk with a lost service disk, and adding stops and takeovers, exposed eight
defects; each has a scenario file. The worst credited a checkpoint of an earlier term to the next one,
since checkpoint ids repeat. It appeared in one seed, and only after an unrelated change had shifted the
schedules, so a passed range of seeds says little about later commits.

A seed in which an old disk hides history, as docs/guarantees.md allows, counts as a rolled-back job and
not as a failure. That was 12 of 100,000.
