# All groups waited while a joiner read its stream

**Found by.** Model testers, from the documented limits of sequential sources.

**Symptom.** After a restart, the job saved no step until the new process had read up to the job's position.

**Cause.** A warm-up uses batch 0, so the long read happened in the first step after the admission.

**Fix.** After the warm-up's batch, each worker reads up to the warm-up's `consumed_batch_count`. The others then wait
only for the items that the job has consumed meanwhile. A stream has no position that could be saved, so a resume, or a
job at its minimum, still waits for the whole read.

**Test.** `test_warmup_reads_a_stream_up_to_the_position_of_the_job` in `tests/torch_adapter/test_stream_verification.py`.
