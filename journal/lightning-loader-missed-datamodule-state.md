# A loader did not follow its DataModule's saved state

**Found by.** The model tester `tester-clients` (its finds 9 and 10), as remainders of [saving that state](lightning-datamodule-state-was-lost.md).

**Symptom.** A DataModule kept an unseeded split in `state_dict()`. After a resume, and in all groups but one, it reported the job's split, but the process trained on its own: 15 of 32 held-out rows were trained.
Separately, a module that read the saved state of its DataModule or of a callback through an attribute was refused for undeclared state.

**Cause.** Lightning calls `train_dataloader()` before the process joins the job, and so before the job's state is loaded. The scan of attributes knew only the wrappers of those objects as saved.

**Fix.** The DataModule's initial state is an input, so a process with another one is refused before its first gradient.
Rebuilding the loaders after the load was rejected: a loader that depends on a value which training changes would then differ from that of an uninterrupted run.
With `ckpt_path` the state comes from that checkpoint, and is not compared. Only rank 0 declares it, since a state may depend on the rank.

**Failed attempt.** I first let the DataModule and the callbacks count as saved objects, which ended the refusal. The model tester `tester-checks` showed that this also hid their unsaved attributes,
and a step hook's read of a callback's counter, which no replay restores. A refusal beats both, so that part was undone.

**Second attempt.** The scan of the model now skips only the attributes that `state_dict()` returns under their own names, and the probe of step hooks skips none. An entry with another name, or a copy, is still refused.

**Cost.** An unseeded initial state is refused even if no loader depends on it. The remedies are a seed, `stateless_datamodule=True` and `override_inputs`.

**Tests.** `test_loader_from_another_datamodule_state_is_refused`, `test_module_may_read_saved_state_through_an_attribute` and `test_unsaved_attribute_beside_the_saved_state_is_refused`.
