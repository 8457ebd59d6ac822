# A full disk deleted older restore points of other disks

The model tester `backup-upgrade` read it in `evict_stripes`. A deletion is recorded as a step, up to which all points are gone.
A point that is not the oldest is now marked as incomplete instead. Test: `tests/scenarios/test_restore_points.py`.
