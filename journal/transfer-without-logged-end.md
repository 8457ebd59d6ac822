# A transfer had no logged end, and the checker excused it

The model testers `known` and `regressions` killed a learner together with the service. If the service's disk was lost too,
no record ended the transfer. The checker excused every such transfer, even when the disk had survived.

A term now logs a `TransferFence` before its first epoch, which aborts the transfers that its log lacks. The checker requires
that fence, and requires the transfer's own end record if the next service started with the whole log. The former expected
failure was wrong: its archived service had lost its disk, and no epoch followed. Tests: `tests/scenarios/test_known_omissions.py`
and `tests/checker/test_known_verdicts.py`.

A superseded service opens transfers until it is fenced, and a pool stops their learners before they report to the new term.
Aborting them when the service becomes a standby was rejected, since its successor may continue a transfer of the same epoch.
The standby logs the abort once a working service names a later epoch. Test: `tests/scenarios/test_superseded_transfers.py`.
