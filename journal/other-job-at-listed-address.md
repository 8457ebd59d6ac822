# Another job at a listed address blocked commands and replacements

**Found by.** The model tester `launcher`.

**Symptom.** `status` and a replacement exited with 4, and exports stopped, although a standby had taken over.

**Cause.** Clients, launchers and members gave up at the first refused handshake, which is not even
authenticated.

**Fix.** A refusal counts only if no listed address accepts the process. A member that has connected once, or
that a launcher restarts on a stored job, ignores unauthenticated refusals. A process with a stored job, or
whose token the other job has accepted, waits for its remaining addresses without a timeout.

**Cost.** With several addresses, a wrong token takes up to 10 s to fail, or with a stored job until all
of them refuse it. A process that has never connected
cannot tell a forged refusal from a wrong token, since it then shares no key with the service. It still exits.

**Test.** `test_service_of_another_job_at_the_first_address_is_skipped`,
`tests/protocol/test_refusal_policy.py`.
