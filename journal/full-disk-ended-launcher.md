# A minute of a full disk ended the launcher

**Found by.** The model tester `launcher`.

**Symptom.** Exit code 5, and all members stopped.

**Cause.** The launcher gave up after ten failed starts of its service. It also exited at once if a group's
command or a port was unavailable at a restart.

**Fix.** A service or group that has started once is retried with the usual backoff.

**Cost.** A service that can never start again stalls the job, and logs its error every 15 s.

**Test.** `test_service_is_restarted_until_its_directory_is_usable_again`,
`test_group_is_restarted_until_its_command_exists_again`.
