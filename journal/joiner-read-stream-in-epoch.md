# All groups waited while a joiner read its stream

**Found by.** Model testers, from the documented limits of sequential sources.

**Symptom.** After a restart, the job saved no step until the new process had read up to the job's position.

**Cause.** A warm-up used batch 0, so the long read happened in the first step after the admission. A sampler's other
workers read only at their own first batch, without an extended deadline.

**Fix.** A warm-up uses the highest consumed batch, and that load makes every worker read up to it. The others then wait
only for the items that the job has consumed meanwhile. A stream has no position that could be saved, so a resume, or a
job at its minimum, still waits for the whole read.

**Test.** `test_first_load_makes_every_worker_read_up_to_its_batch` in `tests/torch_adapter/test_stream_verification.py`.
