# All copies stayed on one machine

The model tester `backup-upgrade` slowed one of two machines' disks for 6 s. Its groups stored nothing 100 s later, since a
recovered disk started an epoch only below three holders. It now also does if that ends a placement with all copies of a chunk
on one host. Test: `tests/scenarios/test_restore_points.py`.
