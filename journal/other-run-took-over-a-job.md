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

## A derived run id on loopback

The exemption left the takeover open on one machine. The argument above assumes equal arguments, but two runs on one machine cannot share a
service directory, which is locked. Its path differs between them, and survives the loss of its contents. So a service without a run id
uses a digest of that path. The epoch record stores it like any run id, and standbys inherit it.

| Option | Result |
|---|---|
| Require `--run-id` on loopback too | It breaks every documented command for one machine. |
| A random id in the service's directory | It is lost with the directory, so the service cannot recover its job, against P7. |
| The working directory or the command | Two runs with different `--data-dir` usually share both, and that is the likeliest collision. |
| The path of the service's directory | No documented command changes. A replacement with an empty log on another path needs the `--run-id` that the refusal names. Five tests and the test cluster did that. |

New members present no id, since they cannot know the path. A launcher passes the id of its own service to its members, so a moved job whose
service directory is missing still resumes. A launcher's vote presents the recorded id, as a leader does.

Case 2 remains if the other run also empties and reuses the directory of a job whose groups still run. A refusal would refuse case 1 too.

Test: `test_job_without_a_run_id_accepts_an_empty_service_only_on_its_own_directory`.
