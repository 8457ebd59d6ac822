# Intact uploads could not be used

A model tester flipped one bit in the newest version of the index. No export and no force then reached any upload. Each version now has its envelope twice, so no single flip changes it.
If both copies are corrupt, the index is rebuilt from the earlier versions and the uploads' records, without its seal and under a new id.

The tester also killed a job of six groups, and kept one disk. The force adopted that disk's step, which could not be rebuilt, and further forces were refused. Without that disk, the same force had succeeded.
A force in that stall now rolls the job back to its newest upload. A second recovery from the upload would have refused the surviving group, whose disk is ahead, whereas a rollback admits it.
A rollback needs an upload of the same history, so the old advice remains until the first upload after an earlier rollback.

The tests are `tests/uploads/test_rebuilding.py` and `test_force_continues_from_the_upload_if_a_surviving_disk_cannot_rebuild_its_step`.
