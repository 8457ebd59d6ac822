# A joiner's slow first computation stalled the job and killed the joiner

**Found by.** The model tester `regressions`.

**Symptom.** With a 40 s compilation in a restarted group only, the others stalled for 30 s, and the group was
killed, again and again.

**Cause.** A learner warmed up only if the members' own first computations had been slow, which says nothing about
its cache.

**Fix.** Every learner of a running job warms up. A stalled job still admits without one, but each kill of a process
that has not computed doubles its group's limits until it has.

**Failed attempt.** Letting a job at its minimum wait 90 s for a first computation broke the 60 s of P5 in two
simulator seeds.

**Regression.** The members' last computation times first stood for a running job, but they outlive a restart. A learner
then warmed up before the job had saved a step with its new compression, and was refused for its layout. A member's
current process must now have the layouts of the last saved step.

**Cost.** A heal takes one computation longer, and the replay of the steps saved meanwhile.

**Test.** `test_learner_warms_up_on_a_saved_step`, whose case with fast first computations required the opposite
before.
