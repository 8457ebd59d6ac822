# A thread that logged ended the job

**Found by.** The model tester `hook-check`, in the Trainer. Reading the code for it showed the other two integrations.

**Symptom.** A monitoring thread called `trainer.log`, and the job was refused for an unsaved change of a buffer.

**Cause.** A log entry waits for its step's outcome. The Replica is not thread-safe, and checked the state in the middle of a computation.

**Fix.** Only the loop's thread waits.

**Cost.** Another thread's entry may be of a step that is not saved.

**Test.** `test_logging_thread_does_not_call_the_replica`.

## Overlapping logs removed a Trainer's callbacks

**Found by.** The model tester `callback-check`.

**Symptom.** After a pause, a group whose thread logs had only its `ExportableState` callbacks for the rest of the run.

**Cause.** In a repeated, undone or warm-up step, `log` replaces the list of callbacks. Two threads restored it in the wrong order.

**Fix.** Another thread's entry is dropped in those steps. The other callbacks and `log_history` did not get it before either.

**Test.** `test_overlapping_logs_keep_the_trainer_callbacks`.

## `is_main_process` raised in a thread

**Found by.** The model tester `callback-check`.

**Symptom.** `if accelerator.is_main_process: accelerator.log(...)` ended a monitoring thread with "use_saved_state was called while the state changes".

**Cause.** The property also waits for the step's outcome.

**Fix.** Another thread gets the lowest group without a wait.

**Cost.** That answer is not agreed with the other groups, so two groups or none may get True during a fault.

**Test.** `test_logging_thread_does_not_call_the_replica`.
