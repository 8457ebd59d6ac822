# A partly drained machine kept a spare out of a stalled job

The model tester `tester-pool` sent SIGTERM to one member of a machine with two groups, in a job at its minimum. The job saved no step in 180 s beside an idle spare. 0.6.0 has the same bug.

**Cause.** A spare takes only a whole position. The launcher drains its other groups without force, which the service refuses below the minimum.

**Fix.** The launcher reports that state, and the pool's [deadline](pool-position-deadline.md) exchanges the machine after 10 s of a stall. In one run of the tester's script, the job resumed about 13 s after the signal.

| Option | Outcome |
|---|---|
| Force the other groups' drains in a stall | Rejected by reasoning. The launcher would exit with votes and stripes that the job may need, and without a spare a short crash elsewhere would become a lasting stall. |
| Restart the drained group | Rejected, since that undoes a drain. |

**Cost.** This launcher does not exit. Its machine becomes the last spare to be used, and returns if the job needs its disks.

**Tests.** `test_spare_replaces_a_machine_whose_drained_group_stalls_the_job` in `tests/launcher/test_pool.py`, and `test_partly_drained_machine_is_exchanged_only_in_a_stall_with_a_spare` in `tests/pool/test_deadlines.py`.
