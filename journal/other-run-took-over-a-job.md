# Another run's service took over a job

The model tester `history-check` gave a job's lost service machine to another run with the same token and port. That run's service displaced the
standby, saved its own group's gradients in the job, and deleted retained checkpoints.

**Cause.** The handshake compared run ids only if the client had no job, so a service without one adopted any member's.

**Fix.** They must also be equal if the service has no job.

**Cost.** A service with an empty log in a new allocation needs the job's `--run-id`. A service without a run id still accepts every run.

**Test.** `tests/protocol/test_run_labels.py`.
