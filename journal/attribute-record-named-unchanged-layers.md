# The record of attributes named unchanged layers

**Found by.** The model tester `tester-clients`. A BERT whose steps assigned the mode of 18 of its 24 layers could not resume. It was a regression from 0.6.0.

**Cause.** Above 1,024 bytes, the record replaced each layer index by `*`. A new process then took layers 18 to 23 for changes that it had missed.

**Fix.** Paths that differ only in an index are joined, as in `layer.0|1|2.training`, which is exact. The test's 9,221 paths fit. The `*` remains for hundreds of changed modules whose names share no pattern, and can still refuse such a program.

**Test.** `test_record_of_many_layers_names_no_unchanged_layer` in `tests/torch_adapter/test_attribute_admissions.py`.
