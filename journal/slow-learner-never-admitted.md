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

**The slowdown.** The others saved only 2 steps per 30 s instead of 55 behind a link of 1 Mbit/s, until the learner has caught up.
With `tbf` at that rate and updates of 480 kB, the job went from 2 steps per second to one per 12 s, admitted the learner after 800 s,
and then saved one step per 6 s. A lag of over 100 steps builds up first, since no boundary is held until the learner reports that it is ready.

**Failed attempt.** A fetch above both 3 s and three unthrottled steps throttled nothing. Such a learner was then never admitted,
which failed `test_learner_with_a_very_slow_link_or_update_gains_on_the_job`, and one slow period remained on real processes. It was undone.
A learner that replays 15 updates per minute cannot gain on a job that keeps half of its 300 steps per minute, so no rule passes both
tests, unless it admits the learner in their last seconds. A slow job loses no group, and a drain restores its speed.

**The same attempt failed again in 0.7.0.** dd667a39 made it the rule, and replaced the test that it failed. The reasoning was that such a group slows the job as a member too,
twelvefold in the run above. The rule compared the learner with the shortest step of the heal, and ran only against the scripted service, not on a real link.

A model tester then ran three groups with computations of 0.8 s and a gradient of 2 MB, one of them behind 4 Mbit/s, and killed that group's process once. It was not admitted in five of five runs of 120 to 600 s,
and the job stayed at its minimum. Release 0.6.0 admitted it after 450 s. The wrong guess was that the heal's steps show the job's speed: they are short only because the slow link is absent.
The update took 4 s, which is less than the 5.3 s of a step with that group. A [review](review-of-changed-tests-0.7.md) also found that the rule had weakened a promise.

The rule is undone, and the old test is back. The tester's job then admitted the group after 493 and 497 s, in two runs on four cores that also ran tests. The slowdown is again a known issue, with `test_learner_behind_a_slow_link_is_admitted_or_leaves_the_job_its_speed` as its expected failure.
Two options were not tried: a comparison with the steps of the last epoch that had the group, which an added group lacks, and one hold for a copy of the head, which is a stall of unbounded length.

`is_falling_behind` compared the learner with the step time that its own holds had lengthened. It is now also set while the learner
throttles the job: `test_status_marks_the_learner_whose_link_slows_the_job`.
