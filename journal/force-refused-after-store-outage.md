# A force stayed refused after an outage of the store

**Found by** the [review of the changed tests](review-of-changed-tests-0.7.md), with seed 59000000088. An index write failed in an outage, the store recovered, and the job then needed a force. The service refused it without end, with `may be sealed and is unreachable`.

**Cause.** Only a write clears the error of a failed write in `IndexView`, since a full bucket still answers reads. A stalled service may make no further write. Commit c45ed5bf had extended the refusal in `find_force_obstacle` to every recovered service with a witness. Before that commit, the same refusal followed only a failed write of a seal.

**Fix.** A recovered service accepts the force if its last request has succeeded and no write is in flight. It then knows as much as a service whose writes have never failed. `require_index_write` still delays the forced epoch until a conditional write succeeds, which fails if another service has claimed the index. A service whose last request has failed still refuses the force, and so does one that is repeating a failed write.

**Rejected.**

- If a read cleared the error, the status and the last upload would treat a full bucket as healthy.
- The first attempt also required that `may_be_sealed` is unset. It fixed the seed, but a scenario with a failed seal stayed refused.
- A probing write would add writes to every stalled job, and make the first force fail.

**Cost.** If the store still accepts only reads and the service is not writing, the force is accepted, and its epoch waits for the store. The status names the store's error.

**Tests.** `test_force_is_accepted_after_an_outage_of_the_store_has_ended`, `test_force_is_accepted_once_the_store_has_recovered_from_a_failed_seal`, and `test_force_starts_no_epoch_while_the_store_accepts_only_reads`.

## A force whose write finds no witness

**Found by** a tester, in 3 of 3 runs on real processes, and also a regression of c45ed5bf. The index is deleted after the service's last read. The force exits with code 0, and its epoch then waits with `lacks the index that was the job's witness`, until a second force.

**Cause.** `require_index_write` judges by the cached index, and `remove_seal` writes only to the witness.

**Fix.** If the witness's store answers with no index or another one, the waiting force is treated as if it had followed that answer. If a rebuilt index has a later term's upload, the recovery is repeated. Otherwise the epoch starts without the write. An automatic resume from an upload is excluded.

**Tests.** `test_force_continues_if_its_write_finds_that_the_witness_is_lost` and `test_force_keeps_a_later_upload_that_it_finds_in_a_rebuilt_index`. All three cases fail without the fix.
