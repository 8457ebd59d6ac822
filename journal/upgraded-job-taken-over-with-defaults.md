# A standby took over an upgraded job with default settings

The model tester `backup-upgrade` upgraded a job, and started the launchers before `serve`. A standby took over, deleted 7 of 9
retained checkpoints and ignored `--contributors`, since the records of 0.4.0 have no settings.

A standby that has the settings neither from the record nor from a service now waits, and says so. The cost is
`recover --take-over` if the service's machine is lost during the upgrade. Test: `tests/scenarios/test_job_settings.py`.
