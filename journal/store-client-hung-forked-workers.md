# An upload made forked workers block in obstore

**Found by.** The model tester `field` (program-2).

**Symptom.** Workers that were forked after a member's first upload blocked in their own first request, and their groups were restarted as hung.

**Cause.** obstore has one runtime per process. The upload started it in the training process, and a forked child lacks its threads.

**Fix.** `objectstore/bucket_process.py` makes all requests of members and exports in one child process, which starts at the first request and exits with its parent.
The service keeps its own client. The launcher could not do this work, since a member may have none.

**Cost.** One process per member that uses a bucket, and one more copy of each chunk.

**Test.** `tests/uploads/test_bucket_process.py`.
