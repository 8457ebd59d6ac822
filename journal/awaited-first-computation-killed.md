# A slow first computation was killed while other groups waited for it

**Found by.** A model tester.

**Symptom.** A job at its minimum killed a restarted group after 30 s of compilation, however long the earlier first
computations had taken.

**Cause.** Such a group gets no warm-up, and an awaited group had only the progress timeout.

**Fix.** It gets the limit of every other first computation. A job above its minimum still continues after the
progress timeout, but excludes the group as late instead of killing it. A group that waits for its disk gets no more
time.

**Regression.** That exclusion first counted as no failed attempt, so in one simulator seed a hanging batch went to one
spare after another for over 60 s. It counts at once again.

**Still open.** A first computation of over ten times all earlier ones, and over 90 s (40 s after a crash), is
killed until its doubled limit suffices. The service cannot tell it from a hang, and a longer minimum after a crash
breaks P5 beside a hanging batch (`slow-first-computation.md`).

**Tests.** `test_restarted_group_at_the_minimum_gets_ten_first_computations`,
`test_job_above_the_minimum_excludes_a_slow_first_computation_without_a_restart`, and the expected failure
`test_first_computation_may_be_far_slower_than_all_earlier_ones`.
