# Unseeded groups kept different non-persistent buffers

The model tester `reports` trained one head against three different random projections. Step 0 neither copied
nor compared them.

The first 16 values of each such buffer, rounded to bfloat16, are now an input of the job, so the groups are
refused. A digest of all bytes would also refuse caches of another length, or from another CPU.

Test: `tests/torch_adapter/test_values_outside_state.py`.

The error is a `ProgramRefusedError`. The tester's script accepts only the name of its base class, `RefusedError`,
so it reports this refusal as a failed setup.
