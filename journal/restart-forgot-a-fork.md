# A restart of the service forgot a detected fork

A model tester forked a job by a restore in place. Group 3 returned with the original history, and the job stalled. After group 3 went down and the service restarted, the fork trained on under the same id.

The log recorded only the groups on the older side. If group 3 had the newer epoch, the fork looked like the newest history without it. With a lost log, nothing recorded the conflict at all.

A `Conflict` now has both sides, and the order of the newer epoch. `ConfirmReport` carries it to the reporting groups, which sync it, and each recovery merges their records with its log's.
A group's next report ends its entry. A later epoch or a force ends the whole record. A conflict costs one sync per group, and nothing changes without one.

A model of the recovery found a related loss. A copy replaces a machine, the next epoch saves one step, and the log is lost. The returning original then refuted that step.
Evidence now comes only from disks that the proofs count.

The tests are `tests/scenarios/test_logged_conflict.py` and `recovery/replaced-disk-refutes-no-step.txt`.
