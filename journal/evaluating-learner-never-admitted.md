# A learner that alone evaluates was never admitted

**Found by.** The simulator, once its programs had several iterations.

**Symptom.** A restarted group followed the job without joining it.

**Cause.** Its heal ends its `iter_steps` call. While it evaluated, the others passed the target of
its next call.

**Fix.** After two such calls, a boundary is held until the learner is ready, or has neither ended a
call nor extended its deadline for `--progress-timeout`.

**Cost.** The job waits for up to two of its evaluations.

**Test.** `test_learner_that_alone_evaluates_for_longer_than_an_iteration_is_admitted`.
