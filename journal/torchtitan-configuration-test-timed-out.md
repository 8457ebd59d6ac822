# The test of torchtitan's configurations timed out on a loaded machine

**Found by.** Two loaded runs of the suite (the first is test-1). `test_refusals_initial_weights_and_export` exceeded its 280 s, in about 1 of 45 runs.
The second run's stack dump, at 200 s, was in the backward pass of step 1 of torchtitan's own `Trainer`, before any code of epochfence.

**Cause.** OpenMP oversubscription. `tests/conftest.py` sets `OMP_NUM_THREADS=1`, but `Workspace.start_program` removes that variable so that the launcher's default can be tested.
This test starts its program without a launcher, so torch used one thread per core. Each small matrix product ends in a barrier, where the threads spin until
the descheduled ones have run. The other torchtitan tests already set one thread.

**Measurement.** That step was repeated on 8 cores shared by 12 processes:

| Threads | Steps | Duration of a step |
|---|---|---|
| 1 | 1,997, each with its own seed | median 0.29 s, maximum 1.08 s |
| 8, the default | 2 | 53 s and 61 s |

gdb found the slow process in `gomp_team_barrier_wait_end`, under `mkl_blas_sgemm_omp_driver_v1` and `mm_mat1_backward`.
The failed run itself has no native stack, so its cause is inferred from this reproduction.

**Fix.** The test sets `OMP_NUM_THREADS=1`. Its timeout and its checks are unchanged, and it still has no seed. Under the same load it passed in 43 s.

**Failed attempts.** An earlier series of 40 runs on three cores passed; with three cores, a process has only three threads.
A hang that depends on the data, such as an expert without tokens, did not occur with any of the seeds. The step uses float32 and no grouped matrix product, so it has no padded permutation.
