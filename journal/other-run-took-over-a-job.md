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

## A `serve` without a run id

It was exempt from that rule, and adopted any job. It is now treated like the service of a launcher without a run id.

**Cost.** If the job has recorded its members' run id, a `serve` with an empty log needs that `--run-id`, which the refusal names.

**Test.** `test_empty_service_adopts_a_running_job_only_with_its_run_id`.

## Why two runs without ids cannot be separated

1. The service's machine loses its disk, and repeats its command, which has no run id. P5 and P7 require it to recover the job.
2. The machine is given to another run without an id, which starts the same command with the same token on an empty disk.

Every process has the same arguments, environment, disk and messages in both, so it recovers the job in the second too. A generated id is lost
with the disk in the first, and one derived from the command is equal in the second. For the same reason, a replacement with another run id waits.

So both are refused: a service on a non-loopback address needs a run id, which `serve` now also reads from the environment.
A standby is exempt, since it inherits the id. Loopback is exempt too, so that a job on one machine needs no option.
Test: `tests/launcher/test_required_run_id.py`.
