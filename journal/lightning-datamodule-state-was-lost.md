# The state of a DataModule or of `on_save_checkpoint` was lost in a resume

**Found by.** The model tester of the leads (wrong-11).

**Symptom.** A curriculum in a DataModule's `state_dict` ended at level 3 instead of 6 after an orderly resume.

**Cause.** The job saved only the callbacks' `state_dict`, and ignored Lightning's other two ways to declare state.

**Fix.** A DataModule that defines `load_state_dict` is an entry of the Replica's `state=`. Saving it among the callbacks would have counted a constant state against the 4 KiB that the first step may change.
A stored job lacks the entry, so the DataModule's initial state applies, as it did in 0.6.0; the format is unchanged. A job of 0.6.0 with a `StatefulDataLoader`'s state in its DataModule resumed.

An overridden `on_load_checkpoint` is refused unless `stateless_checkpoint_hooks=True`. Calling the two hooks in every step is no option, since they may read and edit the whole checkpoint.

**Cost.** Several `state_dict` calls per step. A state of over 48 KiB, or with other types than `state=` takes, is refused at the start.

**Tests.** The DataModule tests of `test_lightning_data.py`, and `test_checkpoint_hook_needs_a_declaration`.
