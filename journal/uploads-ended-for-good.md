# Uploads ended for good

**Found by.** Model testers.

**Symptom.** After a bucket's expiration rule, an emptied prefix or one hung mount, no upload completed again.

**Cause.** The marker was written once per process, and a service whose holders failed never read the index again. A request to a directory had no timeout, and one to a bucket was not repeated after its timeout.

**Fix.** The service reads the index after a failed upload, and restores a missing marker. Each request runs on a thread, and is repeated beside the first attempt after a timeout.
A late answer lengthens the later timeouts, up to 16 times, so a slow store is told from a hung one by its answers. A holder repeats a failed request while others succeed.

**Rejected.** A deadline for each stripe in the service needs progress messages from every rank. Doubling the timeout after each expiry would delay every upload more for as long as one mount hangs.

**Cost.** One thread per request. A hung mount delays each upload by 30 s, or by 180 s if it hangs within a stripe.

**Test.** `tests/uploads/test_faulty_stores.py`, `test_failed_upload_makes_the_service_read_the_index_again`, `test_job_uploads_again_after_its_marker_has_expired`.
