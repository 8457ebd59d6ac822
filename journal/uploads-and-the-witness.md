# Uploads and the witness

**Problem.** A job that was rescheduled onto empty disks trained again from step 1, although it had exports. Replacing two of three groups stalled a job whose
service and third group had never stopped.

## The store

| Decision | Alternatives | Reason |
|---|---|---|
| obstore | boto3 and google-cloud-storage; fsspec | One client for both clouds, with conditional writes and no further dependency. |
| Own code for `file://` | obstore's `LocalStore` | A sealed upload must be durable, so each write needs a sync. |
| One index with the owner, the term, the uploads, the witnessed epoch and the seal | A manifest per upload beside a witness | One conditional write publishes, fences and unseals. A random id inside it stands for a random name, so a job with empty disks finds it. |
| Versions that are created if absent | `If-Match` on one object; `flock` in a directory | A lock is silently local on some mounts, and `link` is atomic on all. The cost is four requests per write. A paused writer can create a deleted version, so it lists afterwards. |
| One object per chunk, read back | Multipart uploads; trusting the response | Any of three holders can write a chunk, no hidden parts remain, and a seal promises that the upload suffices. The read doubles the bytes, in the other direction of the link; see the cost below. |

Reading a chunk back does not show that the store is shared: a machine without the mount completed an upload in a local directory. A holder therefore first reads a marker that the service has written.

S3 repeats the key id and the session token in the body of a signature error, and the library includes that body. Errors therefore keep only its code.

## Cost

`benchmarks/upload_cost.py` with 6 groups, 120 MiB of state and saturated links of 100 Mbit/s. One holder's share needs 1.69 s of its link. The machine had a load of 45 to 110, and the variants ran one after another, not alternately.

| Variant | Training time lost per upload |
|---|---|
| Four threads each write a chunk and read it back | 3.2, 3.1, 3.4 s |
| Reads alternate with the writes that are four chunks ahead | 2.3, 2.5, 2.5 s |
| The same, two chunks ahead (chosen) | 2.8, 2.0, 1.7 s |
| One process beside a member fetches the state | 0.0 to 9.4 s, median 5.5 s in nine runs |

The wrong guess was that a read in the other direction is free. The threads were in step, so the link carried only writes and then only reads, and either delays an all-reduce.
The last two variants do not differ beyond the noise. The target, the bytes' share of the link plus 2%, was met in one of the last three runs.

Later runs used MinIO. The first row had 12 cores to itself. The others ran three at a time under a load of about 50, and not alternately.

| Variant | Training time lost | Throughput lost above the bytes' share, in points |
|---|---|---|
| Unchanged | 2.9, 2.3, 2.0 s | 13, 7, 4 |
| Unchanged, under load | 2.5, 2.1, 1.8 s | 9, 5, 2 |
| No read-back | 1.8, 1.8, 2.0 s | 1, 2, 5 |
| No pause | 1.6, 1.8, 1.9 s | -1, 2, 3 |
| No pause, eight streams | 2.1, 2.2, 2.1 s | 7, 10, 8 |
| No pause once a sampling thread finds the link busy 75% of the time | 2.0, 1.9, 2.0 s | 5, 4, 5 |

On a saturated link the pause cost about 0.5 s per upload, probably because each holder's bursts then delay different steps.
The adaptive variant (commit "Stop pausing uploads on a saturated link") was reverted: it missed the target too, gained about as much as the runs vary, and did nothing for exports (3.6 to 3.9 s).

The pause was then measured on jobs that compute, with an all-reduce of 0.47 s. Two or three jobs ran at the same time, under a load of 35 to 60. The cells are the seconds of training lost per transfer.

| Variant | No computation | Points above the share | Computations of 0.5 s | Of 1.5 s | Export, no computation |
|---|---|---|---|---|---|
| A pause of up to 1 s | 2.15, 1.56, 2.29, 1.94, 2.08, 1.90, 1.72, 2.08, 1.95 | -1.7 to 7.3; two of nine are within 2 | 0.39, 0.69, 0.35, 0.71 | 0.16, 0.12, 0.06, 0.32 | 3.94, 3.75, 3.41, 3.67 |
| No pause | 1.88, 1.87, 1.65, 1.75 | 3.3, 3.1, -0.6, 1.0 | 0.57, 1.11, 0.57, 0.47 | 0.29, 0.39, 0.32, 0.55 | |
| At most the last computation's duration (chosen) | 1.72, 1.67, 1.71, 1.90, 1.77 | 0.5, -0.3, 0.4, 3.7, 1.4 | 0.35, 0.58, 0.76, 0.46, 0.30 | 0.17, 0.10, 0.50 | 4.07, 3.12, 2.89, 3.22 |

Each fixed form wins one case by about 0.2 s, which is near the variation between runs. The chosen one is the second form without a computation and the first with a long one, and needs no sampling.
The percentage lost on a saturated link has risen from 24% to 30%, since the same bytes now take 5.8 s instead of 8.3 s.

## Where the real protocol needed more than the model

| Finding | Rule |
|---|---|
| A job that is stopped by signals has no final commit: its groups are drained, and a drained leader still reports as a member. A next service could skip the witness, and cancel the drains. | A member confirms before the seal, and reports `may_be_sealed`. A seal blocks commits as well as epochs. |
| The model's recovery needs a majority, but the real proof only that fewer than `min_replicas` disks are lost. With `min_replicas=5`, two replaced originals beside three empty disks recovered, and the witness let them fork the job (3 of the first 1,000 seeds, such as 50,000,000,274). | Only a term that has saved a step or started an epoch may replace a quorum. A seal needs that, or a quorum of reports. |
| Requiring a running member of each written proposal stalled when its only members were replacements (50,000,000,389). | A term's own proposals need none, since another service starts them only after raising the index's term. |
| A write that has timed out may land later. | An epoch counts as unresolved, and a seal as present, from the request on. Only a later successful write clears a seal. |
| A proposal may have started and been sealed without a member of the previous epoch. | Any unfinished proposal makes the recovery read the witness. That is stricter than the model. |
| A standby's rehearsal performs no I/O. | It assumes that the store answers. At first a service counted as working only while its request had not failed, so that a standby with a route to the store could take over. In an outage the services then fenced each other every 3 s, and a force met a standby. A service that waits for the store now always counts as working, and a standby remembers the index that it has read. |
| A new job's id is not final before its first epoch. | The index is created without an owner before that epoch, which also tests the credentials. |

A resume is a new generation of the same lineage, like a forced recovery, and its first epoch is a witnessed one. A new lineage was rejected untried: export and output
directories are bound to the lineage, and the seal would have had to go before any disk held the state.

**Wrong guess.** A resume first took its size from the service's options. Two of the first 160 simulator seeds then waited forever, since their jobs had shrunk and
the removed groups did not start. The job now keeps its size, unless `--groups` is lower.

**Not won back.** A recovery still needs its usual proof, so a power loss that takes the service's log and one disk stalls. Avoiding that needs every epoch in the witness,
and each epoch change would then wait for the store.

**Tests.** `tests/uploads`, `tests/scenarios/test_witness.py`, and the simulator from seed 50,000,000,000. Google Cloud Storage and Amazon's own S3 were not tested. `test_partition.py` runs two services on the sides of a partition as real processes. The S3 server is MinIO (see `real-s3-server.md`).
