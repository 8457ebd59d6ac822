# A stream's items were copied too late, and too deeply

**Found by.** The model testers `connectors` and `clients`.

**Symptom.** A reissued batch of a stream that refills one buffer had other items. A stream of slices copied its
whole tensor for each batch.

**Cause.** The window of recent parts held references, and `deepcopy` copies a view's whole storage.

**Fix.** Each item that enters the window is copied when it is read, and tensors are cloned.

**Cost.** One more copy of each item that the rank may need.

**Test.** `tests/torch_adapter/test_data_sources.py`.
