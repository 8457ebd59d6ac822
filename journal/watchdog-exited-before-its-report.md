# The watchdog exited before it had reported its member's death

**Found by.** A loaded run of the suite (test-1): `test_dead_member_is_removed_while_its_sockets_are_open[1]` saw the dead member removed as late.

**Cause.** The report ran in a daemon thread. The main loop ends at once when the member's socket closes, and otherwise within 0.2 s of the death.
The interpreter then exited, so a report that took longer, which includes the first import of `cryptography`, was never sent.

**Fix.** The thread is no daemon, and its connection has a timeout. The watchdog also prepares its handshake when it gets the token, instead of after the death.

**Test.** `test_watchdog_outlives_its_member_until_it_has_reported_the_death` delays the receiver's handshake. It failed without the fix. The flaky test is unchanged.
