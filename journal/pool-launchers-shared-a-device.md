# The launchers of one machine shared a device

**Found by.** A model reviewer. It is `review/pool-launchers-share-device`.

**Symptom.** Under Slurm, several `run --pool` tasks of a node all got local index 0.

**Cause.** `--pool` discarded the scheduler's local index, and `--group` ignored it.

**Fix.** Both add the offset, as fixed indexes do. `LOCAL_RANK` then equals the local index, as documented.

**Test.** `test_launchers_of_one_machine_get_distinct_local_indexes`.
