# A hung disk was blamed on healthy batches

The model tester `tester-core3` froze one group's file system near a job's end. Twenty healthy batches were neither trained nor quarantined, and the launchers exited with 0. Release 0.6.0 has it too.

`_remove_busy_group` recorded a fault of the batch for every group that it removed as hung. It now does so only if the group is in the program's code, which also covers an all-reduce that loses its large packets (K36).

Test: `tests/scenarios/test_hung_disks.py`.
