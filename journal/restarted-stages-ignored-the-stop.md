# A restarted program missed the stop of its last Replica

**Found by.** The model tester `closing-record`.

**Symptom.** A crashed group was still repeating its first Replica when `request_stop` ended the last one. It then started
another run alone, and `run` hung. With `--min-replicas 1` it trained past the stop.

**Cause.** A stop lowers the final step of its groups, so their closes recorded the run as completed. The close of an earlier
stage at the last step of a completed run leaves that run, and the stop did not apply to the next Replica.

**Fix.** If the last commit has `is_stopped`, the close of an earlier stage leaves no run.

**Cost.** Closing groups wait for that program's next Replica, for up to 60 s.

**Open.** The run ends before it has saved a step, so the stop's step equals the earlier Replica's final step. Leaders report only
the lowered final step, and the service takes that Replica for the stopped one. A fix needs the program's own final step in
reports and heartbeats. That protocol change has not been tried.

**Tests.** `tests/launcher/test_stopped_stages.py`, with an expected failure for the open case.
