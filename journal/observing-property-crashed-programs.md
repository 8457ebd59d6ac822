# The observing property crashed programs

**Found by.** The model tester `tester-clients`. All three cases were regressions from 0.6.0.

| Program | Cause | Fix |
|---|---|---|
| `block.gain = Block.gain * factor` | The class's default had become a property. | A subclass of `property` returns the default for a read through the class. |
| A watched attribute inside `checkpoint()` under `torch.compile(fullgraph=True)` | Dynamo rejects the record of the read as a side effect there. | The record uses Dynamo's private exemption for side effects, and a test shows that the read is still observed. |
| `torch.jit.script` of a watched module | TorchScript compiled the property, and its own `__overloads__` became dirty. | The property is marked as unused, and that key is ignored. |

**Open.** Dynamo bypasses the subclass for a read through the class, so `Block.gain` inside compiled code is a graph break, and an error with `fullgraph=True`.

**Tests.** `test_class_keeps_its_default_of_a_watched_attribute` and the two tests after it in `tests/torch_adapter/test_attribute_trials.py`.
