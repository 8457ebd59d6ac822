# Another user's invitation ended a pool's launcher

**Found by.** A model tester.

**Symptom.** Without a token, a process of another user invited a waiting launcher to a port that refused it. The launcher exited with 4.

**Cause.** The HMAC's key had only the run id and the empty token, and the launcher trusted the address of any valid datagram.

**Fix.** An invited address counts only once it has accepted a handshake, which also covers a replay. Without a token, that handshake checks the user on both sides.

**Failed attempt.** Sending no invitations without a token left a new machine of such a pool without its service, which `test_pool.py` showed.

**Cost.** One connection for each received invitation.

**Test.** `tests/pool/test_invitations.py`.
