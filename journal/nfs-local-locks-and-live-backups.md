# NFS with local locks, and a backup of a running job

**Found by.** The inventory of known issues (K7). Neither case had a test.

**NFS, fixed by a refusal.** With `nolock`, the client keeps its flocks, so two machines could write to one directory. The mount table shows that as `local_lock=all` or `local_lock=flock`.
A member, a service and a pool's launcher now refuse such a data directory before they write a file. Exports still read from and write to such mounts.
An owner's token in the lock file was rejected: the attribute cache hides it, and the loser's repair would take the directory back.

**Cost.** A job that used such a mount against the documents, with one machine per directory, no longer starts. No NFS server was available, so the tests replace the mount table.

**Backup, open.** I tried a write lease before the truncation. It does detect a local reader (`EAGAIN`), but I did not land it, since it makes no backup safe.
The job also overwrites update slots and reused checkpoints in place, and deletes files that the tool has listed but not opened. No process can know that a backup has begun.
A lease would also let the job's own chunk server free a whole checkpoint at once. Use a stopped job, or a store's uploads.

**Tests.** `test_shared_directories.py`, with an expected failure for the truncation.
