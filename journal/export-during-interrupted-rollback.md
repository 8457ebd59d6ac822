# An offline export preceded a rollback that the resume completed

The model tester `restore-check` killed a job 50 to 80 ms after a rollback's request. `export --data-dir` wrote the parent's
last step, and the resume continued the fork, whose start only the service's log had recorded.

The export was a saved step under its own job id, and the rollback had not been confirmed. Members' disks cannot show that start,
so only the claim that an export equals the resume was wrong. The docstring and `docs/commands.md` now describe this case.
