# A stop in the step after an attribute's first change blocked the resume

**Found by.** The model tester `tester-clients3` (its finds 1 and 2). Release 0.6.0 resumed these jobs.

**Symptom.** A stock `Seq2SeqTrainer` that was stopped in its first evaluation was refused at every resume, since that evaluation edits `generation_config`.
One kill had the same result with PEFT's `generate`, a Lightning module's `last_metrics`, and a cache that only evaluations use.

**Cause.** Step N + 1 recorded a change that had followed step N as untested, and only step N + 2 had its trial. A process that misses an untested change is refused even without a visible read, since its step may read an alias.

| Option | Verdict |
|---|---|
| Refuse only a visible read. | It deletes code, but admits a wrong step if a closure holds the changed object and the job stops in that step. |
| The new process repeats its step with invalid values in the attribute. | It covers changes inside steps too, but not a key that the job has added to an aliased dict. Not built. |
| Step N + 1 has the ordinary trial. | It refuses a correct hook that assigns a value in every step, if steps read it through an alias. Not built. |
| Step N + 1 has a trial that never refuses (built). | If it passes, the record has the evidence that step N + 2 would have given, and that step needs no trial. Otherwise nothing changes. |

**Fix.** A framework's hooks, and a `use_saved_state()` block after `submit_gradients`, report their first changes. The next step watches those attributes, and has an *early trial* for the ones that it does not access.
Modes are omitted, and so are the scalars of a module without another dirty value, which a new process tests itself. A trial that repeats the change is no evidence.

**Cost.** Each `use_saved_state()` block between two steps scans the modules once, and a group of several ranks all-reduces three integers instead of two.
An attribute that a hook assigns in every step, and that no step reads, now causes one trial in a job.

**Open.** A first change inside a step is still untested when that step is saved. That includes a growing table, which cannot be told from a pruned mask, and an evaluation before `submit_gradients`.
A trial of that step would repeat the evaluation in jobs without a fault, and refuse a `break` that follows a checkpoint in it. A plain loop's change after `submit_gradients` but outside any block would need a second scan in every step.

**Tests.** `test_program_resumes_in_the_step_after_its_first_evaluation`, `test_early_trial_admits_no_change_that_steps_read_through_an_alias` and `test_kill_in_the_step_after_a_first_change_refuses_only_an_effect`.

**The corpus.** Its 94 plain programs ran on real jobs with a `use_saved_state()` block after every step, without a stop and with stops after steps 3, 5, 6 and 9. The weights of every saved step were compared with a plain loop's.
Of the 73 correct ones, 71 match. BigBird differs from step 1 on and quantization-aware training does not start, [as before](corpus-of-module-attributes.md). The 21 wrong ones end before a wrong step, except for the counter with a threshold after stops, as before.

## A first change inside a step

The option with invalid values was built later, for the evaluation before `submit_gradients` that the manual shows. The record marks an untested plain attribute that has got another object.
If a new process's step does not access it, only `vars(module)` can reach the change. That process then has a trial with a *placeholder*, which raises the old refusal at any use, and with the job's values of the scalars beside it.
A passed trial makes the status `unread`, as the trial of the old process would have. A job without a fault has no further trial.

The first draft raised `TypeError`, which only a `with` block converts, so an Accelerate script got no remedy. It also kept the status, so a second stop was refused.

A change in place stays open, since a placeholder does not reach an alias of the dict. So do buffers and submodules, which a module iterates without an access, and a table that the step reads.
`test_program_resumes_after_the_step_that_contains_its_first_evaluation` and `test_placeholder_admits_no_step_that_uses_the_missed_object` are the tests.

The placeholder also resumes a job whose early trial has differed. The model tester `tester-clients4` (its find 7) showed that with DDP and a batch norm, probably since DDP omits one broadcast of the buffers after an evaluation.
Its job now has the weights of 0.6.0 in 3 of 3 runs. `test_program_resumes_after_an_early_trial_that_has_differed` imitates that without DDP, and its change in place is an expected failure.
