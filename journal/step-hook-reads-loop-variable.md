# A step hook that reads a loop variable saves steps that cannot be replayed (open)

The model tester `fifth-clients` gave an EMA hook a warm-up by `step.index`, and another a condition on Accelerate's `epoch`. Both trained correctly, but
after a kill of the job, the resume failed with `ReplayMismatchError`, as did a spare and a learner, also with 0.4.0. A replay runs the hook without the loop.

No fix was attempted. The Replica cannot assign the program's variable, which may not exist before the first step. A refusal of hooks that read it
would also hit those that only log it, since the guard traces tensors and not integers. The docs now send such hooks to `state=` or the framework's counter.

Expected failure: `test_job_resumes_with_a_hook_that_reads_the_step_index`. Its control uses `state=`.
