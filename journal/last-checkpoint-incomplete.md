# The last checkpoint was unrecorded, or had two copies

**Found by.** The model testers `storage` and `service`.

**Symptom.** The next run could not change `apply_update`, or could not resume after two lost disks.

**Cause.** A stopped group was released before it had written, or left out of the writers. A
checkpoint of two writers replaced one of three. Releases also came after 60 s, or 15 s without a
service, whatever was written.

**Fix.** Stopped groups remain writers. A checkpoint with too few copies is only tried first, and
the older one stays named. Without a service, each finished group writes its own stripe.

**Cost.** A disk that hangs delays a close by up to 30 minutes.

**Test.** The four scripts with `last-checkpoint` in `tests/scenarios/test_runs.py`.

## Why staggered drains leave two copies

Take three groups with `min_replicas=2`. Group 2 is drained, and its processes exit.

1. Nothing else happens. Two groups are healthy, so P5 requires a further saved step, which only their machines and the service's can store.
2. After that same step, groups 0 and 1 are drained too, and lose their disks. The service was on one of them.

The executions are equal until the step is saved, so the second saves it too, and no remaining disk has it. P5 and P7 thus contradict each other
whenever two groups train. Keeping a drained group as a holder for a bounded time only postpones both executions, and without a bound the drain
never ends. A default minimum of 3 would stall three groups on every crash. The loss is not silent: two empty disks of three stall the job until
`recover --force`. The expected failure is `test_last_step_of_staggered_drains_has_three_copies`.
