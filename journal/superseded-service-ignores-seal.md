# A superseded service does not resume from its successor's seal

**Found by** a tester, on real processes and also in release 0.6.0. `serve` is paused, a standby takes over, and the job stops in order. The standby and most disks are discarded, as the seal allows. `serve` continues, and becomes a standby. When the groups return, it does not resume from the seal. The upload stays intact.

**Cause.** A standby rehearses the recovery on the groups' votes, and does not read the store. `select_upload` also returns nothing in an automatic recovery. The votes of one old disk and two empty ones are no proof, so the standby never takes over.

**Not fixed.** A fix needs a standby that reads the index, and a new rule for when it may take a term without a proof. That was too large a change for the last minutes before the release of 0.7.0, and was not attempted. The job stalls and loses nothing.

**Workaround.** In the scenario, `recover --take-over` alone or a restart of `serve` resumes from the sealed step, without a force.

**Test.** `test_superseded_service_resumes_from_the_seal_of_its_successor` is an expected failure. It also checks both workarounds.
