# A signal or an exception counted as the end of training

**Found by.** The model tester `frameworks`.

**Symptom.** SIGTERM to two Lightning groups finished a job at step 21 of 400. So did one exception in an Accelerate script with `finally: end_training()`.

**Cause.** Lightning's handler took the place of the drain, and exits with code 0. A generator gets `GeneratorExit` from both `break` and an exception.

**Fix.** Lightning installs no handlers in `fit()`. The Accelerator leaves as a crash while the script handles an exception. It leaves cleanly if the instruction
that closes its generator is that of a `break` or `return`, and as a crash if it is still open at exit. Wrapping `sys.exit` would miss
`sys.exit(main())`. Once an exception has closed the Replica, no integration writes the model.

**Cost.** A script that keeps the result of `iter_epochs` in a variable must call `end_training()` after a `break`.

**Test.** `test_sigterm_drains_the_group`, `test_handled_exception_does_not_finish_the_job`.
