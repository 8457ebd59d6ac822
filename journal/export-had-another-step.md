# An export had an older or an abandoned step

Model testers found these exports, which all exited with 0 except the third.

| Trigger | Cause | Fix |
|---|---|---|
| The directories of two replaced machines are passed too. | They refuted the last step. | Only each group's newest directory is evidence, by the [recovery's rules](one-derivation-of-the-head.md). |
| Two directories are old copies. | A refuted step was dropped, whereas a recovery saves it if it is complete. | The export tries it, and otherwise warns. |
| A kill interrupts a step, and two directories are absent. | A step with one refutation was required. | The absent directories count as lost, and the export warns. |
| The power fails during a rollback. | The service's log was ignored. | The export reads it. Without it, the export warns of the proposal. |
| A finished job is repeated on old disks, and resumes from its upload. | No epoch starts, so the disks still ended at their old step. | Each group syncs the job's step at its release, and the export refuses directories that end before it. |
| A backup is restored. | Exports of later steps kept their names, and sorted last. | A launcher lists the exports at its start, and renames those beyond the first step that it sees saved. |

An export of a step between the restored one and that first step keeps its name until the job exports that step again. The window is one status interval.

**Tests.** `tests/healing/test_export_head.py` and `tests/launcher/test_restored_backup.py`.

**A regression.** The model tester `tester-store` found that a launcher's start also renamed the exports from before a rollback, which must stay. Those of the rollback's parent and of all lower ids are now exempt.
Test: `test_exports_from_before_a_rollback_keep_their_names`.
