# Launchers and removed groups outlived their run

**Found by.** The model testers `launcher`, `operator` and `known`.

**Symptom.** They waited forever after a partition across the end, a broken program, or a resume
during a shrink.

**Cause.** The service had exited with the first launcher. A new term did not know that a group had
been removed.

**Fix.** A launcher reads the end from a shared data directory, and its waiting members release
themselves. It gives up on groups that failed before step 0 and have no service. A surplus group
whose disk has been in the job is released.

**Not fixed.** If no reachable process or disk records the end, it cannot be told from a partition.

**Test.** `test_machine_that_missed_the_end_and_the_last_service_exits`,
`test_launcher_of_a_broken_program_gives_up_without_its_peer_and_the_service`, and
`removed-groups-are-released-after-a-resume` in `tests/scenarios/test_runs.py`.

## The setup of `removed-groups-never-released-after-resume` races

It sometimes ends with "4 groups did not start". The script stops the job as soon as `resize` returns, to catch
it before the release. But `resize` now returns only after the copy, just as the release begins. In six runs, the
first launcher had released both groups three times, and the resumed one then rightly started two groups. In the
other three it started four and released two, which is what the script tests.
