# A restart trained past a refused change

**Found by.** The model that fixed the changes between loops, by reading the launcher's restart policy.

**Symptom.** A program that halved its rate after step 2 raised the error, was restarted, and finished with the old
rate and exit code 0.

**Cause.** The step before the change is saved, so the new process never reaches the change, and progress resets
the failure count.

**Fix.** These errors start with `unsaved change:`, and the launcher exits with 8 on the first one.

For other supervisors, a PyTorch member writes the error to its data directory, with digests of its command line and of
its imported, uninstalled source files. The same program then gets the error again when it opens its Replica.

**Cost.** A program that is corrected only in a configuration file, a variable of the environment or an installed package
is refused until that file is deleted. The error names it.

**Test.** `tests/torch_adapter/test_refused_job.py`.
