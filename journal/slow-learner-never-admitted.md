# A learner that was slower than the job was never admitted

The documents listed this as a limit, and the model tester `known` reproduced it with updates of 0.3 s beside steps of
0.22 s. A boundary was held only for a learner that was close, and nothing slowed the job.

If the lag of a replaying learner has not fallen for 10 s, each boundary is now held for 3 s plus two of its updates, until
it is admitted or stops replaying. The cost is that the job saves only one step per hold meanwhile, and then runs at that
group's rate. A hold must be shorter than `--progress-timeout`, so a learner whose update takes about half of that is
still not waited for. Test: `tests/scenarios/test_slow_admission.py`.
