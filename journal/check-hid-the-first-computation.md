# The warm-up check hid the duration of the first computation

The model tester `tester-pool` gave every process a first computation of 100 s. A replacement in a job at its minimum was killed as hung after 90 s, and then removed again at 100.2 s. The job resumed after 197 s.

**Cause.** A computation of the warm-up check sends no `Computed`. The leaders therefore reported their step's computation, 0.2 s, as the first, and the limit of ten first computations fell to its minimum. The service also saw no progress when a check's computation ended, so the group, which had blocked the others for 100 s and was no longer busy, counted as hung. That second removal is also in 0.6.0.

**Fix.** A process's first `Computed` has the longest earlier computation of a check. The end of a longer busy time in a process without a layout restarts its blocking timer. In one run of the tester's script, no group was removed, and the job resumed after 103 s.

**Cost.** A real hang in a first computation is detected later in a job that compiles for long, as the documented limit says.

**Tests.** `test_first_computation_is_measured_although_it_belongs_to_the_check` in `tests/member/test_warmup.py`, and `test_slow_first_computation_of_a_check_may_precede_that_of_the_step` in `tests/scenarios/test_ended_computations.py`.
