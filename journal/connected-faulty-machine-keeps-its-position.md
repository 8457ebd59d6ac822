# A connected but faulty machine keeps its position

**Found by.** A model tester, with pools in network namespaces. It is open.

**Symptom.** A job at its minimum stalls beside a spare if one machine has a full disk, non-finite gradients or a wrong update. Above the minimum, the group with non-finite gradients stays out, and the spare stays idle.

**Cause.** The [deadlines](pool-position-deadline.md) cover only groups that do not connect or heal. These groups connect, heal and enter epochs.

**Options.** Neither was built, since no later change could have repaired a regression before the release.

- A further deadline. An admission resets the doubling of the timeouts and the order in which a group's machines are tried. A fault of the job, such as diverged weights, a non-deterministic update or disks that are all too small, would then exchange healthy machines without end, each for an empty disk. The deadlines would first have to count saved steps as progress, instead of admissions.
- An automatic cordon. It would take the job below its minimum, which cordons promise not to do, and the reports of one step do not tell a faulty machine from bad batches.

**Workaround.** After `cordon --force`, the job trained with the spare within 5 s, in one run for each of the three faults.

**Test.** `test_spare_replaces_a_faulty_machine_of_a_job_at_its_minimum` in `tests/pool/test_idle_spares.py` is an expected failure.
