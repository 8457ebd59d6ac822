# A signal gave exit code 2 and "the job finished"

**Found by.** The model tester `launcher`.

**Symptom.** SIGTERM during a step that outlasted `--drain-timeout`, with `--export-dir`.

**Cause.** The killed members left no checkpoint of the last step, and the failed export's error ended the
launcher.

**Fix.** The error is logged. The launcher prints the resume command and exits with the signal's code.

**Test.** `test_signal_in_a_long_step_gives_the_signal_exit_code_without_an_export`.
