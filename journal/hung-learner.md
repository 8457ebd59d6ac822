# A hung learner was never restarted

**Found by.** The model testers `known` and `service`.

**Symptom.** A group that hung in a replay or a warm-up stayed `healing`, in one run for 1,950 s. A job-wide hang in
a first computation lasted 30 minutes.

**Cause.** Groups with a position or a transfer were exempt from the detection, and recorded first computations were
used only after a bad batch.

**Fix.** A new process may stay in the program's code, with no progress of its heal, for three progress timeouts or
ten recorded first computations. Each kill doubles that for its group.

**Regression.** The model tester `progress-check` saw the second kill come after 80 s instead of 180, since the first
made the batch a suspect. A suspect now shortens only a limit that has not been doubled.

**Cost.** A compilation that takes over 90 s, and ten times longer than any before, is killed and repeated with
twice the time.

**Test.** `test_hung_learner_is_marked_and_its_successor_gets_twice_the_time`.
