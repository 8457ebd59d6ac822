# A reverted dataset returned other samples

**Found by.** The model tester `tester-frameworks` (its find 4), as a regression of [the collator's fix](list-batches-saw-a-later-collator.md).

**Symptom.** A dataset tracked its file offset, or the shard in a preallocated array, and the step read one more sample from it. The job trained 96 of 128 samples.

**Cause.** `LoaderAttributes` reverted the number for the step's later loads, but not the file or the array that it described.

**Fix.** That fix is undone for the dataset, also where `collate_fn` holds it, since no inspection shows which of its attributes describe a resource. Skipping only the names that a load has assigned would miss a shard that the constructor has loaded.
An object of the collator is skipped if it keeps an array or a file, or if a load has ever assigned one of its attributes.

**What remains.** A start hook's assignment to the dataset again reaches the further batches of a list one step early, as in 0.6.0. That is a known issue.
A collator is still reverted by half if the step changes a list of it in place along with a number, and no load has assigned anything.

**Cost.** A second copy of the collator's namespaces per batch, and none of the dataset's.

**Tests.** `test_step_that_reads_the_dataset_changes_no_later_sample` and `test_collator_with_a_cache_is_not_reverted`.
