# A TorchScript submodule's attributes escaped the checks

**Found by.** The model tester `tester-batch3` (its find 1). Release 0.6.0 crashed on such a model, and [the fix of that crash](torchscript-and-observers-crashed.md) exposed this.

**Symptom.** A step assigned an attribute or the mode of a scripted module once. A resume then trained other weights, without a refusal.

**Cause.** The scanner omits a `ScriptModule`, whose attributes are in its C++ object.

**Fix.** The first loop refuses such a model unless `derived_attributes=` covers all attributes of each scripted module. Scanning the C++ object was rejected: no property sees the interpreter's reads, so it would be a second mechanism with its own refusals.

**Cost.** A correct program with a scripted module needs the declaration. A wrong declaration is undetected, as for any attribute.

**Test.** `test_torchscript_submodule_is_refused_until_it_is_declared` replaces `test_model_with_a_torchscript_submodule_resumes`, and keeps its comparison with a plain loop.
