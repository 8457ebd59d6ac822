# A launcher repeated a scheduler's signal

**Found by.** The model tester `tester-batch3`, as a lead.

**Symptom.** After SIGTERM to a launcher and all its descendants, programs died in their `atexit` code.

**Cause.** The members' own drain ended before the launcher's `Drain` arrived. That command failed with `is not connected`, and the launcher sent a second SIGTERM.

**Fix.** The launcher sends none if its program files show a signal and a release. With the tester's script (6 groups, 2 launchers, 3 cores of one machine), 6 of 8 stops lost a cleanup before the fix, and 0 of 8 after it.

**Cost.** A signalled program that hangs in its cleanup is killed after `--drain-timeout` instead of at once.

**Open.** A scheduler's signal that arrives only after the Replica's close meets the default handler. A `Drain` can also fail just before a rank records its release. No run showed either.

**Test.** `test_launcher_sends_no_second_signal_to_a_rank_in_its_cleanup`.
