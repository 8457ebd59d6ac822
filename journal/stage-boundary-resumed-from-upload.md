# An intact job resumed from its upload between two stages

**Found by.** A model tester. Release 0.6.0 has it too.

**Symptom.** With two of four groups 12 s behind at a stage's end, the job took a new id although no disk was lost.

**Cause.** The wait for absent groups counted from the term's first reports, so a service that had kept running did not wait.

**Fix.** It also counts from the last arrival at the inactive job, and lasts 10 minutes if launchers are running all absent groups.

**Cost.** A running service now waits those 30 s before a resume with absent groups, as a new one does.

**Test.** `test_stopped_job_waits_for_a_late_group_and_keeps_its_id`, which was an expected failure.
