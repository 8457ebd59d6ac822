# A resize and an export ignored a change of the job

| Found by | Symptom | Cause and fix | Test |
|---|---|---|---|
| The model tester `operator-tools` | A waiting `resize` shrank the next job at its address. | It reconnected without a job id. The handshake now names one. | `test_waiting_resize_does_not_apply_to_the_next_job_at_its_address` |
| The model tester `core-record` | After a shrink, `export --data-dir` gave step 44 of 108 without a warning. | Removed groups counted as proof, and their proposals were ignored. Each configuration now counts only its own intact disks. | `tests/durability/test_export_proof.py` |
