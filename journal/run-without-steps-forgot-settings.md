# A run without steps forgot its settings

A model tester passed `--retained-checkpoints 10` to a run that had no step left. The next run omitted the option, and kept 4 checkpoints.

Only an epoch recorded settings, and such a run starts none. The service now also amends the last commit with the changed settings. Its log has that record, and the groups sync it when they are released.
A record in the log alone would have been lost with the service's disk. The next epoch records the settings as before, and later commits are no larger.

The test is `test_run_without_steps_records_its_settings`.
