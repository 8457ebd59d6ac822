# `chmod -R` marked the directories of a running job as copies

The model tester `copy-check` ran `chmod -R` on a running job. After 50 more steps and a power loss, three of four groups stalled as copies.

**Cause.** A leader compared the attributes of `origin/` only at its start, and updated the stored ones only if it had started on a copy.

**Fix.** It compares them after each new acknowledgement. `cp -a` over the running directory changes the same attribute, so the leader
rewrites both record files from memory before it stores the new one. Such a restore may reach `membership` later, so that process then
also compares that file with its memory at each acknowledgement.

**Tests.** `test_change_under_a_running_leader_is_a_copy_until_a_new_step` and `test_running_leader_rewrites_a_restored_membership`
in `tests/durability/test_copied_directories.py`.

**Cost.** Four `stat` calls per leader and step. After such a change, one read and sync of `membership` per step until the leader restarts.

**Remaining.** A `cp -a` over a running group is undetected if it overwrites `origin/` before the group's last acknowledgement, and a record file after it.
The expected failure is `test_restore_that_outlasts_a_running_leader_is_a_copy`. That for `chown -R` before a start is `test_chown_before_a_start_leaves_no_copy`.

**Open.** The model tester `witness-check` found the same stall after `touch` of all files. That changes the marker's modification time,
as `cp -r` over the directory does, and the leader does not repair it. No fix was attempted. The expected failure is
`test_touch_under_a_running_leader_leaves_no_copy`.
