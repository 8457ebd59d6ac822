# A slow writer corrupted a later checkpoint

The model tester `storage` delayed one sync by 10 s and restarted the service meanwhile. After the loss of two disks, the
job could not rebuild its saved step: a confirmed checkpoint held chunks of an earlier step.

The new term did not know of the running write, so later checkpoints superseded it. The store kept the obsolete file for
reuse although its writer still had it open. A slow copy of an evicted restore point uses the same writer.

Retention now skips open files, and the next retention deletes them. The cost is one stripe of disk space until then.
Test: `test_file_of_a_slow_writer_is_not_reused`.
