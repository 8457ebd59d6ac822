# A stalled job did not replace deleted stripes

The model tester `core-record` deleted the data directories of a job below its minimum, and killed it 30 s later. The
saved step was lost, although two groups had held it in memory: a repair started only in an epoch that can save steps.

Three seconds after a holder's disk fails in a stalled job, the groups that hold the head now write it. No commit names
that checkpoint, since it may have fewer copies; a heal uses it if the named one fails. It costs one more stripe on each
of those disks. Test: `test_stalled_job_writes_its_head_after_stripes_were_deleted`.
