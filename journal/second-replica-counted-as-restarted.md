# Without a launcher, a second Replica stalled two healthy groups of three

**Found by** the model tester `late-fix-check`, with real processes. It was a regression from 0.4.0.

**Symptom.** One of three groups died in the first Replica. The second Replica of the other two stalled with `unconfirmed_epoch`,
and the status called them restarted.

**Cause.** A new leader trusts its disk only if the records match the digests in its launcher's memory. Each Replica has a new leader,
and a process without a launcher kept no digests.

**Fix.** Such a process keeps the digests of each data directory between its Replicas. The proof is unchanged: the digests start with an
admission, and a directory that is restored between two Replicas does not match them. A forked child starts without them.

**Failed attempt.** A memory file that stayed open failed `test_close_releases_every_resource_without_garbage_collection`.

**Test.** `tests/member/test_later_replica_disks.py`.
