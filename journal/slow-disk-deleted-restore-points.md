# Five slow syncs deleted every restore point

The model testers `operator` and `storage` delayed one of three disks by 0.3 s for five steps, and the rollback targets
were gone. The service took any suspended holder among at most three for a full disk that the job needs.

A rank now reports whether its disk is full, and whether its reserve is exhausted. The service deletes a point only if
it needs that disk, the exhaustion repeats in a later epoch and a deletion frees space there. It deletes the oldest, one
per epoch. Each point that has to go costs a stall of about 2 s.

Tests: `tests/scenarios/test_restore_points.py`.
