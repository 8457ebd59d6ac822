# A drained group that stayed hung never exited

**Found by.** A model tester.

**Symptom.** `drain` succeeded, but the group and its launcher kept running.

**Cause.** Its state was `draining`, and a launcher kills a group only as `hung`. A drained group had no limit
either.

**Fix.** A drained group has the limit of a learner, and `hung` precedes `draining`. A rank that has raised
`MemberReleased` extends its deadline for good.

**Failed attempt.** The precedence alone also killed a late group that had recovered after its drain and spent 40 s
in a `finally` block, which may save a model.

**Tests.** `test_cleanup_of_a_drained_group_is_no_hang`, and the tests with `drain` in their names in
`tests/scenarios/test_busy_times.py`.

A second model tester found four more cases. Their tests are there and in `tests/launcher/test_busy_drains.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A program that worked after `request_drain(); break` was killed and restarted. | The service cannot tell a `break` from a hang. | A drain that the group requested has no limit. A real hang there stays open, as an expected failure. |
| A hung rank 1 kept its launcher running. | Rank 0 had exited, so nothing reported the hang. | The launcher kills it, unless its program file shows an extension or `MemberReleased`. |
| A rank that was disconnected during a drain waited forever. | Only its leader forwarded the release. | The service releases it once the leader has exited. |
| The launcher exited with 8. | A kill after the job's end counted as a failure after the loop. | A drain inside the loop takes precedence. |

The exemption for `request_drain` also covered a member's SIGTERM, which makes no program leave its loop. `Leave` now marks that
drain, and it is treated like the command's. Test: `test_hung_group_is_ended_after_a_sigterm`. For `request_drain`, the iterator's
lifetime would not show a `break`, since a progress bar or a variable may still reference it.
