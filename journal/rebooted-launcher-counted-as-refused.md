# A rebooted launcher counted as a refusal

**Found by.** The model tester on separate machines.

**Cause.** A power loss leaves the old connection to the rendezvous open. The next launcher replaces it, and the server recorded the refusal that it sent there.
The known issue named pools, but a pool already recorded none. The fault was in groups with fixed launcher indexes.

**Fix.** A launcher reports its host's name and its kernel's boot id. The same name with another id is a reboot, and no incident. Another process or host still is one.
A machine that gets a new name at each boot counts as another host.

**Test.** `test_rebooted_launchers.py`, on the server's state machine. No machine was rebooted.
