# A learner that was slower than the job was never admitted

The documents listed this as a limit, and the model tester `known` reproduced it with updates of 0.3 s beside steps of
0.22 s. A boundary was held only for a learner that was close, and nothing slowed the job.

If the lag of a replaying learner has not fallen for 10 s, each boundary is now held for 3 s plus two of its updates, until
it is admitted or stops replaying. The cost is that the job saves only one step per hold meanwhile, and then runs at that
group's rate.

A model tester found two remaining cases. The hold covered the replay of an update but not its fetch, and a hold above
`--progress-timeout` was omitted. The service now measures the intervals between the learner's advances, and shortens a
longer hold to that timeout. A learner that needs the whole timeout per update is not waited for, since it would be hung
as a member. On a real link of 4 s per update, eight concurrent fetches also delayed every replay until the transfer's
lease expired, so slow fetches now run two at a time. Tests: `tests/scenarios/test_slow_admission.py`.

Another model tester saw one step per 30 s behind a link that needs 4 s per update. Several updates arrive together,
and the hold took that interval for one update. It now uses the mean per update.

The others still saved only 2 steps per 30 s instead of 55 behind a link of 1 Mbit/s, and as a member that group would slow every
all-reduce as much. A fetch above both 3 s and three unthrottled steps now throttles nothing. The same case then saved 56, 38, 1
and 45 steps in four intervals, so one slow period remains. Such a learner is not admitted while the others can train, as in
0.4.0. That is an expected failure in the same file.
