# Another run's service took over a job

The model tester `history-check` gave a job's lost service machine to another run with the same token and port. That run's service displaced the
standby, saved its own group's gradients in the job, and deleted retained checkpoints.

**Cause.** The handshake compared run ids only if the client had no job, so a service without one adopted any member's.

**Fix.** They must also be equal if the service has no job.

**Cost.** A service with an empty log in a new allocation needs the job's `--run-id`.

**Test.** `tests/protocol/test_run_labels.py`.

## The recorded run id

A launcher without a run id still took the job over. The model tester `quorum-check` also found that a `serve` with a lost disk refused its
own job, whose launchers had resumed in another allocation.

**Cause.** The members' own run id does not say which one their service has.

**Fix.** Leaders also present the run id of their epoch record. It admits a service with that id. If it is their own, it excludes the service of a launcher without one.

**Open.** Two runs without ids look like one run that has replaced a machine, and a `serve` without `--run-id` serves any run.
A replacement with another run id looks like the service of another run, so it waits.
