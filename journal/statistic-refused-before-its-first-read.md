# A restart before a statistic's first read was refused

**Found by.** A model tester, in the fix of wrong-6. It was a regression from 0.6.0.

**How it showed.** Each step ran `self.total += n`, and every hundredth logged it. After any restart in the first 99 steps, step 100 was refused.

**Cause.** No trial had tested a read, and the new process's value had first changed in a warm-up, which never counted as evidence.

**Fix.** The job's record has the status `accumulated` for an attribute that steps only add to. A new process builds up such a value itself, so a trial of its first read decides, as it does without a restart.
A `break` before that trial is refused, since it would save an untested step. Accepting every value of a warm-up was rejected: a lazily created mask of ones passes its trial, although the job has pruned it.

**Scalars.** The [corpus](corpus-of-module-attributes.md) showed two more refusals: a stop in the step that first assigns a diagnostic, and one in the step that first changes a scale which each step derives.
A best score that is logged later had the same problem for many steps. The record now has the value of a scalar until a read of it has passed a trial. A process with an equal value has missed nothing, and any other runs its trial with the job's value.
The first draft kept the value for one step only, which still refused the best score. Values that do not fit are omitted, and a scalar beside a missed tensor is not tried, since it may be that tensor's key.

**Open, since no check can decide it.** If the job stops in the very step that first changes a cached tensor, a new process lacks the value. `OptionalLargeCache` (correct) and `NewLargeTensor` (wrong) in
`test_attribute_trials.py` have the same accesses and results up to that stop, and in every later process. Only the value itself separates them, and it may have any size. 0.6.0 admitted both.
Likewise, `if phase != last_phase: scale = f(phase)` (correct) and `if is_first or index == 5: scale = g(index)` (wrong) both assign in a process's first step and in one later step. A digest of the value
would separate them at most restarts, but refuse the correct one at a restart on a phase boundary, days into the job. The early refusal therefore stays, and now names that pattern beside `derived_attributes=`.

**Tests.** `test_statistic_resumes_before_its_first_read`, `test_scalar_without_an_effect_resumes_at_every_step`, `test_missed_scalar_is_refused_at_a_later_read` and `test_counter_that_only_some_steps_use_is_refused_at_its_first_read` in `tests/torch_adapter/test_attribute_admissions.py`.
