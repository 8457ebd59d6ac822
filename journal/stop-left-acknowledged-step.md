# After an orderly stop of a stalled job, an unsaved step counted as saved

**Found by.** The model tester `final-record`, with real processes.

**Symptom.** A job at its minimum lost a group during the update of step 11, and was stopped or drained at step 10. The final export failed.
`export --data-dir` called step 11 saved, exported it with `--apply-update`, and gave step 0 with `--allow-older`. A next run with another
`apply_update` stalled, since it could not reproduce step 11.

**Cause.** The groups' records kept their acknowledgements of step 11, and nothing recorded that the service had not saved it. The export also
ignored `has_head_checkpoint` once a later step was claimed.

**Fix.** A `Release` has an `epoch_end` if the service is recovered, without force, and has no claim on the next step. A leader that was itself
a member of that epoch syncs it, and `find_adopted_step` then ignores the epoch's acknowledgements. `is_final` would not be a proof: a drain does not
set it, and a term may end a run while an earlier term's claim is open. The export replays from the head checkpoint, offers it to `--allow-older`,
and says when a step only may have been saved.

**Late reports.** The model tester `release-check` started the released group after the recovery. Its `epoch_end` was ignored, and its acknowledgement
confirmed the claim, so a run with another `apply_update` stalled. `apply_evidence` now drops that claim by the same `has_epoch_end`.
Once a later epoch carries the claim, the report neither drops nor confirms it (`tests/scenarios/test_late_acknowledgements.py`, `test_epoch_end_…`).

**Not changed.** The claim stays if the service was lost during the stall, or if no released group reports before the next epoch starts.
That step may have been saved as far as the service knows, so the next run needs the same `apply_update`.

**Tests.** `tests/scenarios/test_last_checkpoints.py` (`test_unsaved_step_…`, `test_release_keeps_…`), and `tests/healing/test_export.py`.
