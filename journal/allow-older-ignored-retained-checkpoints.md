# `export --allow-older` ignored retained checkpoints

The model tester `fifth-operator` backed up six running machines one after another. `export --data-dir --allow-older` exited with 5,
although all backups shared several retained checkpoints. It tried only the checkpoints that the last commit names, as 0.4.0 did.

If those are incomplete, it now tries the retained checkpoints of the same job id, newest first. The export has the batch position that
a rollback to that step would have.

Test: `test_allow_older_falls_back_to_a_retained_checkpoint` in `tests/healing/test_export.py`.
