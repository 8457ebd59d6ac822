# An exception in a drained group's cleanup gave exit code 0

The model tester `batch-check` raised one in a `MemberReleased` handler, after the job had finished. The launcher excused every
failure of a drained group, although only its own kill of a hung one needed that. Test: `tests/launcher/test_busy_drains.py`.
