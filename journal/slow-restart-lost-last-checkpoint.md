# A slow restart did not store the last checkpoint

**Found by.** `test_groups_with_a_successful_rank_restart_for_the_last_checkpoint`, which failed once with eight test processes on three cores.

**Symptom.** All groups were killed in a run's last checkpoint. The launcher restarted them for it, stopped them 3 s later, and failed to write the final export.

**Cause.** Programs that have not opened a Replica 3 s after the end of a run are stopped as late. That also applied to this restart, and a PyTorch program needs longer for its imports.

**Fix.** That time begins only once the step has its checkpoint, all groups wait for other launchers, or the restart has lasted 600 s.

**Cost.** A restart that hangs before its Replica can delay the launcher's exit by up to 600 s.

**Test.** `test_slow_restart_for_the_last_checkpoint_is_not_stopped`.
