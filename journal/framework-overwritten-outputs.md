# An output of a fixed name held the wrong step, or another job's

**Found by.** Model testers.

**Symptom.** A paused writer replaced a later step's file. A crash left a directory with two steps. A rollback kept an abandoned step's file. Two jobs overwrote each other's checkpoint.

**Cause.** The check of the record and the renames were separate, and an overwrite kept nothing and ignored the record's job.

**Fix.** A complete copy is staged with its record. Any process revokes the older staged copies by renaming their directories, and completes the newest.
Overwritten files stay as hard links while a restore point, or a checkpoint that will be one, needs them. The data directory lists the job's output directories,
which each process visits after its start and after a rollback. A job holds a lock in each while it trains, and another job's write over its outputs is refused.

**Cost.** Up to one copy of each fixed name per retained checkpoint, and one more.

**Several files.** A directory was mixed from a crash until a process completed the write. No system call replaces several files of a directory that has other content, and
`RENAME_EXCHANGE` works neither on NFS nor on a mount point. Removing the old files first would fail a group that reads them while another writes.
Now each file first becomes a symbolic link through one shared link, a single rename switches that link, and the new files replace their links.
All renames start in the staged directory, so a paused writer is still fenced. Without symbolic links, the overwrite is refused. It was not run on NFS.

**Failed attempt.** The staged directory got hard links to the target's other files, and the two were exchanged. Unlike a rename, an exchange leaves its source in place.
After a crash before the record, the process that completed the write exchanged them again, and step 5's files had the record of step 10.
An order in which a mixed directory cannot be loaded was not built: it would remove the weights of a `save_model`, whose one weight file is now replaced atomically.

**Test.** `tests/frameworks/test_output.py`, `test_overwritten_outputs.py` and `test_atomic_switch.py`.
