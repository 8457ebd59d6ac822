# Repeated mass exits skipped healthy batches

**Found by.** The tester `tester-resume`, before the release. It was a regression of [ea8e492c](bad-range-stalled-the-job.md).

**Symptom.** Ten groups got SIGKILL twice in step 10 of 11. The job exited with 0, and had neither trained nor quarantined batches 98 and 99.
In earlier steps, such kills moved the batches of a fixed global batch to later steps. Reproducible jobs were exempt from the rule.

**Cause.** A repeated exit of more than 8 groups made suspects of their batches, and a step retries only 8 of those. The service could not tell a bad range from two preemptions.

| Option | Outcome |
|---|---|
| Revert the rule. | Not chosen. A corrupt shard would again stall every job of more than 8 groups. |
| Defer only if the remaining steps can retry the batches. | Built, but insufficient alone, since preemptions would still move batches. It covers transient exceptions, such as those of a file system. |
| Count only groups that report an exception. | Built. `Replica.__exit__` sends `ProgramRaised` through the leader. A lost message costs one more restart. |

The first row of a fixed schedule no longer limits its retries, since several small kills could exceed that limit. A mass exception instead clears a batch's single attempt, which defers it.
The simulator's crashing batches now raise, unless `do_bad_batches_raise` is false.

**Cost.** A range that kills more than 8 groups by a signal stalls the job again, as in 0.6.0. So does one that raises in the last steps.
In one run on 4 shared cores, 32 groups quarantined 50 of 64 raising batches in 130 s, and their longest step took 20 s.

**Open.** Two kills of at most 8 groups on the same batch still move it, as in 0.6.0.
Four adjacent crashing batches of one list exceed the launcher's limit of six failures. Replacing the list earlier would let kills move more healthy batches, so that was not built.

**Tests.** `test_repeated_preemptions_move_no_batch_of_a_fixed_global_batch`, `test_mass_exits_in_the_last_steps_skip_no_batch`,
`test_leader_reports_an_exception_of_the_program`, and the expected failures in `tests/scenarios/test_known_bad_ranges.py`.
