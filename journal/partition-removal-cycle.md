# A partition removed and readmitted groups in a cycle

The model testers `service` and `history` found four partitions in which a connected majority saved no step for minutes.
The service saw only the links of the current all-reduce, which in a star are those of its center, and forgot them at each
epoch. Below its minimum, it readmitted every group. That aborted the heal that would have ended the stall, and no new
transfer was opened.

Failed links are now remembered until a step is saved, the groups probe each other in that time, and `quorum/links.py`
chooses the next epoch from both. Neither suffices alone: with remembered links a star still loses one center per epoch,
and a probe may pass a link on which an all-reduce fails. A probe also echoes 10 kB now: with only a handshake, a wrong MTU
went unnoticed, and each readmission of such a group stalled the job again. The choice only narrows an epoch, so no proof has changed.

The costs: up to 64 short connections per rank every 2 s during such a stall, and a job that could continue over a repaired
link may first wait 10 s for a learner. Tests: `tests/protocol/test_link_probe.py`, `tests/scenarios/test_partitions.py` and
`tests/scenarios/membership/second-link-cut.txt`.
