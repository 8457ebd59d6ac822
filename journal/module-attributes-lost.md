# A heal lost changes of module attributes and non-persistent buffers

**Found by.** Model testers, from the documented limits.

**Symptom.** A restarted group trained with its initial temperature, counter or running mean, with no error.

**Cause.** None of them was state.

**Fix.** The adapter compares them at each step's start and submission. The update carries those that a loop has changed,
and the state keeps one group's. They are written only when a process does not continue from its own previous step, so a
job without faults computes what it did before. An abort restores the group's own values.

A refusal was rejected, since a cache, a diagnostic and a value that each step assigns all look like state. Restoring a
cache's length without its tensor would crash, so a module is saved whole or not at all. One with an unsaved change
excludes its ancestors. So does a reset between steps exclude its module, since the state would lack that reset.

A first version also reverted what a process had set up once in its first step, as in `on_train_start`, which no later step
repeats. Such attributes are now flagged, and loaded only before that step. A framework's dry run reverts its changes.

**Cost.** 4 KiB per update, and two passes over the modules per step, of a few milliseconds each for 32 Llama layers.
A flag for an effect outside the model is restored without that effect.

**Open.** The layouts of the state and the update are fixed before a change shows, so a large tensor does not fit, and a
scratch buffer cannot be told from it. A change after the submission enters only the next update. A closure's or a
global variable cannot be found without inspecting the program's code.

**Test.** `tests/torch_adapter/test_module_attributes.py`, with an expected failure for each open case, and
`tests/frameworks/test_saved_attributes.py`.
