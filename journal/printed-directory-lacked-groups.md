# The printed data directory did not resume the job

**Found by.** The model tester `launcher`.

**Symptom.** With several launchers and no `--data-dir`, the resume stalled.

**Cause.** Launcher 0 created a directory with a random name, which the others could not know.

**Fix.** It uses the members' default directory too, and prints that.

**Test.** `test_printed_data_directory_has_the_groups_of_all_launchers`.
