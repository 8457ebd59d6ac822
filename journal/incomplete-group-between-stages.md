# A group that lost a machine between two stages did not vote

**Found by.** The model tester `tester-pool`, with `incomplete_group_withholds_vote.py`. Release 0.6.0 has the same bug.

**Symptom.** Between two stages, group 0 lost its rank 0 and group 1 its rank 1. The job saved no step in 200 s and asked for a force, although the intact disk of group 1 had the missing vote.

**Cause.** Rank 0 opened its next Replica and waited for its lost rank. An incomplete leader sends no report, and a launcher votes only while no rank runs. The service listed the group as having left, so no timeout applied.

**Options.**

- A restart after `--silence-timeout` in any stall that lacks votes would kill a healthy rank that only starts or evaluates slowly.
- A vote by the incomplete leader itself needs no restart, but is a new protocol rule. It was not built.
- Chosen: the rendezvous server tells launcher 0 whether its round lacks a launcher. If rank 0 has waited in that state for `--silence-timeout`, and the stall is `recovering` or `unconfirmed_epoch`, the launcher stops its ranks and votes, as it already did without an active service.

**Cost.** The server now closes a launcher's direct connection after two unanswered TCP probes (30 s) instead of nine. A launcher that was only partitioned connects again. A silent loss therefore takes about 60 s to release the vote. The simulator does not model this rule.

**Measurements.** Each is one run of the tester's script, with 7 launchers on 4 shared cores of one machine. With a timer that began at the `unconfirmed_epoch` stall, the job resumed after 105.4 s. With one that begins at the loss of the connection, it resumed after 76.7 s.

**Still slow.** In the first of those runs, the stall was `below_minimum` for about 70 s before it asked for the vote. The likely cause is the replacement's close of its repeated first stage, which the tester also saw waiting for the incomplete group. That wait was not examined, and the resume exceeds 60 s.

**Tests.** `tests/launcher/test_lost_siblings.py`. Its test with processes fails without the fix in the same `unconfirmed_epoch` stall.
