# A released directory waits for no growth

Open. The model tester `copy-check` shrank a job from four groups to three, and restarted all launchers with `--groups 4` to grow it again.
The launcher of group 3 exited with 0 instead of waiting as `surplus`, so the growth was confirmed without it. An empty directory works.

**Cause.** `_release_surplus_groups` releases a group outside the configuration if its disk has participated.

**Not attempted.** The same commands and directories also resume a shrunk job with its original command. Keeping the group would leave that launcher waiting instead of exiting.

**Test.** `tests/scenarios/test_released_directories.py` has the expected failure.
