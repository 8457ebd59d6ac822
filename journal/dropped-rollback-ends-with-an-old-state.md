# A pending installation replaced the state of a finished or admitted group

The simulator found both cases. A trainer was blocked while the installation of a rollback's checkpoint waited for it. In seed 1018244, a stop
dropped the rollback, and that loop ended with the checkpoint's state. In seed 1027018, a restart of the service dropped it, and the group was
admitted and computed on that state. A fork that reproduces the abandoned steps also admitted such a group.

**Cause.** The leader took a rank's last reported position for its state, although that rank was healing to another one. An abort only
stops the fetches, so the installation could run at any time after the position had matched the new head.

**Fix.** During a heal, the leader reports checksums, and accepts an admission, only at the heal's target. If a new target equals the position
of a rank that is healing to another state, the leader first stops all ranks and requests their positions again.

**Tests.** `tests/scenarios/test_pending_installs.py`.
