# The status mixed two steps during a rollback

The model tester `backup-upgrade` saw the parent's saved step with the batch count of the restore point. Both now come from the
logged commit. Test: `tests/scenarios/test_restore_points.py`.
