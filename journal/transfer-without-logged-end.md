# A transfer had no logged end, and the checker excused it

The model testers `known` and `regressions` killed a learner together with the service. If the service's disk was lost too,
no record ended the transfer. The checker excused every such transfer, even when the disk had survived.

A term now logs a `TransferFence` before its first epoch, which aborts the transfers that its log lacks. The checker requires
that fence, and requires the transfer's own end record if the next service started with the whole log. The former expected
failure was wrong: its archived service had lost its disk, and no epoch followed. Tests: `tests/scenarios/test_known_omissions.py`
and `tests/checker/test_known_verdicts.py`.
