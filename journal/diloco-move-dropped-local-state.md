# A moved DiLoCo job dropped its local state

**Found by.** A model tester of the store.

**Symptom.** After an orderly stop and `cp -a`, the inner AdamW had 20 steps instead of 40.

**Cause.** The local file's identity had the job's full id, which changes on copied directories.

**Fix.** The file is also accepted if its step and checksum are those of the job's saved step. A moved group that has missed later steps still starts with a new inner optimizer, and warns.

**Cost.** None.

**Test.** `test_resume_under_a_new_job_id_loads_the_local_state_of_the_same_step`.
