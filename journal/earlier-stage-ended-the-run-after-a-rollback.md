# After a rollback, a repeated stage ended another group's last loop

**Found by.** The model tester `final-record`.

**Symptom.** A job was rolled back from its second stage into its first, and a group crashed. The other group's
`iter_steps(150)` ended at step 20, and its program exited with 0.

**Cause.** The repeated first stage had steps left again, so it became a member. A member's close always counted toward the end of the run.

**Fix.** An earlier Replica or command trains again, but its close does not count while another group of the run has a higher final step.

**Tests.** The scenarios `earlier-command-trains-again-after-a-rollback` and
`all-groups-end-the-run-in-an-earlier-command-after-a-rollback`.
