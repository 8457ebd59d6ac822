# One retained checkpoint ignored the retention interval

The model tester `backup-upgrade` saw every checkpoint replace it. The gap doubled that of the last two points, which is 0 for
one. It is now the interval. Test: `tests/scenarios/test_restore_points.py`.
