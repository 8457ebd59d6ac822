# A rollback overwrote the program's own tensor

**Found by.** The model tester `adapter-programs`.

**Symptom.** A loop assigned `model.temperature = temperatures[epoch]`. After a rollback, an entry of `temperatures` had the saved
value, and that epoch trained with it. A mean over groups and `use_saved_state()` wrote there too.

**Cause.** The adapter loaded a buffer in place, whichever tensor the attribute had.

**Fix.** If the memory was assigned after the Replica's creation and has other values, the attribute and its tied ones get a copy.
`use_saved_state()` binds the step's tensor again. A buffer's original tensor is still written in place, as by `load_state_dict`.

**Cost.** One comparison per load of an assigned buffer. After such a copy, a write to the assigned tensor no longer reaches the buffer.

**Test.** `tests/torch_adapter/test_assigned_buffers.py`.
