# A heal lost changes of module attributes and non-persistent buffers

**Found by.** Model testers, from the documented limits.

**Symptom.** A restarted group trained with its initial temperature, counter or running mean, with no error.

**Cause.** None of them is state. `undeclared-state-checks.md` and `module-attribute-trials.md` have the later checks.

**Failed attempt.** The adapter compared the modules' small attributes in each step, sent the changed ones in the update, and
restored them after a heal, a resume or a rollback. It left out modules with changes that it could not save. That made
counters and annealed values exact, but model testers broke programs that had been correct:

- A stage number was restored without the configuration that had changed with it, so the healed group trained wrongly.
- A batch size was restored without the hidden state that it guards, so every restart crashed.
- A pause reset the best score that one group kept.

An attribute may record any effect on its process, so no rule tells which ones can be restored. The attempt was withdrawn.

**Why no refusal by inspection.** A cache, a diagnostic and a value that each step assigns change just as state does. A closure's or a
global variable cannot be found without inspecting the program's code.

**Test.** Refusals in `tests/torch_adapter/test_module_attributes.py`, beside the two patterns that work.
