# DiLoCo lost its local state in aborts, in resumes and at its end

**Found by.** The model testers `adapter` and `leads` (wrong-10, K13).

**Symptom.** After one rejected step, Prodigy's final loss was 8.076 instead of 0.048. After an orderly stop and a resume, the weights' sum was 95.7 instead of 133.9. Four fragments ended with 58, 60, 62 and 64 of 64 batches.

**Cause.** The snapshot had only `optimizer.state`, nothing was stored, and the final step synchronized one fragment.

**Fix.** The snapshot restores every container and tensor of the optimizers in place, including `param_groups`, attributes and wrapped optimizers. Each rank writes its local state to a file when its `with` block ends. A loop's final step [synchronizes all fragments](diloco-extra-differences.md).

**Still open.** A killed process and a lost disk still reset the inner optimizer. They, and a missed step, drop the group's progress on the fragments that were not due. These options were considered, and only the second was tried:

- A group's local state differs from every other group's, so only a replication of three times the model per group and outer step would survive a lost disk. That is more traffic than DiLoCo saves.
- We wrote the file after every saved outer step. With AdamW and four fragments, that is twelve times the step's update, and a synchronization took 164, 151 and 152 ms instead of 64, 63 and 61 ms. It cannot keep the fragments' progress of a killed group, whose job has moved on, nor help after a lost disk, so it was not kept.
- The progress of a group that has missed steps is relative to older global weights. Adding it later is another algorithm.
- A step does not know that a stop or a `break` will follow it, so the global model then lacks the same progress until the job resumes.

**Cost.** One group with 4.2M parameters in four fragments and AdamW ran alternately with 0.6.0 on a loaded machine. The median time between two outer steps' computations was 78, 78 and 58 ms instead of 64, 66 and 52 ms, with all fixes of DiLoCo. Closing took 0.05 to 0.12 s longer. The file has the size of the inner optimizer's state, and with fragments also that of the model.

**Tests.** `test_diloco_combinations.py` and `test_diloco_rules.py`, which also has strict expected failures for the open cases. The reference in `test_diloco.py` now synchronizes all fragments in its final step.

**A removed contributor.** A group that is removed for its checksum gets no `on_saved`, although its batches count. It sees step 4, a warm-up of step 4, and then step 7. A prototype kept the inner state of such an undecided step,
and passed `test_removed_contributor_keeps_the_inner_step_of_its_saved_batches`. But a group that was 8 s late, whose batches did not count, then kept them in its optimizer too: the error against the reference was 0.0035 instead of 0.
That fault is far more common, so the prototype was dropped. A fix needs the heal to tell a group whether the step that it missed has its batches, which is a new rule of the protocol.
