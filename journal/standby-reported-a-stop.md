# A standby reported a resumed job as stopped

**Found by.** The model tester `runbook-check`.

**Symptom.** A job was resumed without its service's machine. While two groups waited for a takeover, `status` said
"All groups were drained; start them again", and hid the stall's reason.

**Cause.** The summary trusted the standby's roster, which still had the previous run's drains.

**Fix.** A standby's phase is `standby`, whatever its roster says.

**Test.** `test_standby_does_not_infer_a_stop_from_the_drains_of_an_earlier_run`.
