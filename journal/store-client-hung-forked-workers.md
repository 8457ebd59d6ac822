# An upload made forked workers block in obstore

**Found by.** The model tester `field` (program-2).

**Symptom.** Workers that were forked after a member's first upload blocked in their own first request, and their groups were restarted as hung.

**Cause.** obstore has one runtime per process. The upload started it in the training process, and a forked child lacks its threads.

**Fix.** `objectstore/bucket_process.py` makes all requests of members and exports in one child process, which starts at the first request and exits with its parent.
The service keeps its own client. The launcher could not do this work, since a member may have none.

**Cost.** One process per member that uses a bucket, and one more copy of each chunk. Its start took 0.1 s.
Three alternating runs moved 48 objects of 8 MiB on four threads, with MinIO on loopback and four cores of a loaded machine:

| Client | Writes, MiB/s | Reads, MiB/s |
|---|---|---|
| In the process, as in 0.6.0 | 658, 619, 617 | 1,563, 1,708, 1,833 |
| In the child | 557, 559, 531 | 1,312, 1,326, 1,465 |

**Test.** `tests/uploads/test_bucket_process.py`.
