# A thread's `Trainer.log` suppresses the loss entries

**Found by.** The model tester `late-fix-check`.

**Symptom.** Beside a thread that logged every 20 ms, at least 276 of 300 loss entries were missing. The plain Trainer lost none.

**Cause.** Every `log` call clears `control.should_log`, and the loop waits for the commit between setting and reading that flag.

**Fix.** The loop restores the flag after the wait.

**Test.** `test_logging_thread_suppresses_no_loss_entry`.
