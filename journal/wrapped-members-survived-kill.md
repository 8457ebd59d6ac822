# Members behind a wrapper survived a kill of the launcher and its reapers

**Found by.** The model tester `launcher`.

**Symptom.** Six descendants kept running. The same tester saw a successful job exit with 8 under an ignored
SIGCHLD.

**Cause.** `PR_SET_PDEATHSIG` reaches only the reaper's direct child. An inherited `SIG_IGN` made the kernel
discard that child's exit code.

**Fix.** The reaper holds a pipe whose closure makes the kernel send SIGKILL to the child's process group. It
also resets SIGCHLD.

**Cost.** A descendant in another process group still survives a SIGKILL of its reaper.

**Test.** `test_child_of_a_wrapper_ends_with_a_killed_launcher_and_reaper`,
`test_launcher_that_inherits_an_ignored_sigchld_reads_exit_codes`.
