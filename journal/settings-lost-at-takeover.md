# A takeover lost the job's settings and run id

The model testers `service`, `history`, `launcher` and `operator` restarted a standby after the loss of the service.
It continued with defaults: it deleted restore points, changed the batches per step, and shrank the job to one group in
a forced recovery. Even without a restart, it admitted the launchers of another run.

A standby had copied the settings into memory only, and never the run id. Both are now in the job's record, which every
epoch record carries to all disks, and a standby inherits them. A service that is started with other options records
them in an epoch change. If it is started without the two retention options, it inherits those.

Storing the settings in the standby's own log was rejected: a new standby has none. The cost is record format 2, service
log format 4, and one epoch change when options change. Tests: `tests/scenarios/test_job_settings.py`.
