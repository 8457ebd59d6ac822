# Two reproductions of the end of a run now stall

**Found by.** A rerun of the scripts of the model testers `history` and `launcher`.

**Symptom.** `restart-ends-unfinished-job` and `new-run-inherits-stop` passed once the end of a run was recorded.
With the stricter proofs they stall, also without their triggers.

**Cause.** Both restart only a bare majority of an odd group count, which is no proof if one of its disks may be
old. They need even group counts to reach their own triggers.

**Check.** The model tester `second-check` ran them with 8 and 4 groups. Both then fail on 0.4.0 and pass now.

**Test.** `tests/launcher/test_run_end.py` and `tests/scenarios/test_runs.py` cover the end of a run, and
`tests/scenarios/test_required_stalls.py` the stall.
