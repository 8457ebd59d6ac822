# A second prepared training loader gave all groups the same batches

**Found by.** The model tester `client-programs`.

**Symptom.** With `zip(loader, second_loader)` and 3 groups, two thirds of the second dataset were never trained on.

**Cause.** Only the first loader follows the job's batch indexes.

**Fix.** `backward()` is refused while another loader's iteration is open whose last batch was taken in the loop, with gradients enabled and in the models' current modes.

**Cost.** An unfinished evaluation that takes its batches in that way is refused too.

**Test.** `test_loader_is_refused_where_its_batches_differ_from_those_under_ddp`.
