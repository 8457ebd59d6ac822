# Each stream item retained a copy of its corpus

**Found by.** The model tester `adapter-check`.

**Symptom.** Dataclass items with slices of a 2 MB tensor used 2 GB. A sampler's keys also lost their identity.

**Cause.** Tensors were searched only in lists, tuples and dicts, and `deepcopy` copied the whole storage of the others,
and every shared object.

**Fix.** A torch function mode clones each tensor that `deepcopy` reaches. A field that consecutive items share is
copied again only if its digest changes. Of a sampler's item, only containers and arrays are copied.

**Cost.** A shared field is hashed once per item. A shared object below the first level is still copied per item.

**Test.** The first three tests in `tests/torch_adapter/test_stream_costs.py`.
