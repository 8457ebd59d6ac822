# A new process discarded its first long copy

A model tester saw a transfer abort with `no source has the manifest` after a copy of 40 s, in a job of 16 steps per second and without a fault.

All ranks warm up on one step, so the leader stopped raising their target once the snapshot was installed. The feed fetched only up to that target. It
therefore spooled nothing during a replay of 700 updates, and the sources keep only 256 for a learner.

The leader now also announces the steps that the ranks must fetch but not yet replay. The bound on the spool's growth, twice the initial backlog, applies only
while the replay runs, since a long warm-up has no backlog at its start. A smaller patch held the target only within 32 steps of the job. It was rejected because
the warm-up check holds the target for whole computations.

The tester's script now passes in one transfer. Tests: `test_updates_after_a_held_target_are_spooled_but_not_replayed` and `tests/scenarios/test_learner_warmup.py`.
