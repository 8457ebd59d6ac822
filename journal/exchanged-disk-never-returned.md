# An exchanged machine never brought its vote back

The model tester `tester-pool` cut one of three machines off from its peers until the [deadline](pool-position-deadline.md) exchanged it, and then destroyed a second machine while the spare started. The job stalled for the whole wait of 240 s, although two intact disks were connected. 0.6.0 had no deadline, and continued.

**Cause.** `restore_recorded_positions` skipped exchanged machines, and a left disk does not vote for a group whose replacement is connected.

**Fix.** An exchanged machine returns once its replacement has connected, and the same connected groups have lacked disks for 5 s. One machine returns at a time, the earliest first.

| Option | Outcome |
|---|---|
| Treat it like any other spare | Rejected by reasoning. That rule acts on an estimate, which holds in every stall of two groups, so a hung machine would displace each replacement at once. |
| Return as soon as the service awaits disks | Rejected by reasoning, since an admission may pass through that state. |
| Let its disk vote beside the replacement | Rejected, since it changes the recovery's evidence. |

In one run of the tester's script, the job resumed after 27.5 s, of which the spares' start took 25 s.

**Cost.** If the job needs yet another disk, a faulty machine returns in vain and is exchanged again, with a doubled timeout each time.

**Test.** `test_exchanged_machine_returns_once_its_replacement_has_lacked_its_disk` in `tests/pool/test_deadlines.py`.
