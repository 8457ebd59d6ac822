# A drained launcher of the whole job stopped its service under training groups

**Found by.** The model tester `fifth-operator`.

**Symptom.** Each group of `run --groups 3` was drained, and brought back with `run --quorum --group`. After the last
drain, the first launcher exited with its service, so a job without standbys stalled. With `--export-dir`, it exited
with 2 and "the job finished, but the export failed", although the job had not finished.

**Cause.** `is_whole_job` is fixed at the start, and alone decided about the service and the final export.

**Fix.** When its last group has exited from an unfinished run, the launcher checks whether another launcher's program
runs or a group is connected. If so, it keeps its service as a launcher of some groups does. It then writes the final
export only if its directory has the last step, and warns otherwise. The error of a final export says "was stopped"
unless the run has ended.

**Cost.** Such a launcher exits 3 s after the others. It starts no groups for a later growth.

**Second fix.** If the run ended before the last drained process had exited, the launcher still attempted the export, and exited with 5.
A finished run now also counts as continued elsewhere if all of the launcher's groups were released inside their loops without a failure.
A missing loop end alone would not do, since a wrapper may hide the program files. The failing path could export from a sealed store,
so that source now serves both orders of events.

**Test.** `tests/launcher/test_moved_groups.py`.
