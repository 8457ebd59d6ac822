# A forced recovery shrank a job

The model tester `history-check` resumed three groups without `--groups`, lost two disks and forced the recovery. The job continued with one group.

**Cause.** A force always copied the size from the service's options, even from their defaults.

**Fix.** It does so only if fewer groups than the recorded minimum respond, and enough for that of the options. The text that the operator confirms then names the size.

**Test.** `tests/scenarios/test_forced_size.py`.

## The second force was undocumented

The model tester `quorum-check` resumed a resized job below its minimum. The first force ignores the options of such a job, which are usually stale,
and nothing named the second one that applies them. The stall reason and the manual now do. Test: `resize/second-force-lowers-the-minimum`.

## The new size excluded the remaining groups

In seed 1055625 at d65e36f, only group 3 was left, and the service had `--groups 3 --min-replicas 1`. The force counted that group, adopted a size
without it, and offered the same force again. It now takes the options' size only if their minimum of groups responds within it.
Test: `test_force_adopts_no_size_that_excludes_the_remaining_groups`.
