# A store's error omitted the cause of a failed connection

**Found by.** The model tester `field` (program-5).

**Symptom.** With a certificate of a private authority, the job waited with only `error sending request`.

**Cause.** `describe_error` kept the first line, and the cause is in the library's debug text.

**Fix.** It appends the certificate's defect with the remedy `SSL_CERT_FILE`, or the operating system's message. `AWS_CA_BUNDLE` stays unsupported.

**Test.** `tests/uploads/test_bucket_process.py`.
