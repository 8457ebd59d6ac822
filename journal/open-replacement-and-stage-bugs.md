# Open bugs of replaced machines, and of programs with two Replicas

**Found by.** The model tester `second-check`. 0.4.0 has all five, and no fix has been tried.

**Replacement from a copy.** Machine 1 freezes and is replaced from an earlier copy of its disk. Machine 2 freezes,
and the other two train and freeze. Machines 1 and 2 then save about 40 steps again. `membership._create_record`
sets `disk_epochs` only for empty disks. `tests/scenarios/test_known_replacements.py` shows it.

**No takeover between replicas.** A new Replica knows only the `EPOCHFENCE_QUORUM` of its process, not the standbys
that the previous one learned.

**Crash on the machine of the service.** With 10 s between two Replicas, launcher 0 exits with 8, since
`_serve_other_launchers` waits only 3 s.

**Crash of a higher rank.** Between two Replicas it hangs a job of one group. `_wait_for_failure` ignores exits
while the group is `finished`.

**Failure without a traceback.** `sys.exit(message)` directly after the loop gave exit code 0 in 5 of 6 runs.
`_record_failure_position` needs a traceback.
