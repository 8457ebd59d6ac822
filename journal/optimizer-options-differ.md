# Writes to `param_groups` and moved optimizer state differed from a plain loop

**Found by.** The model tester `clients`.

**Symptom.** A tensor rate that the loop filled kept its first value. A scheduler discarded a hook's rate. State
that moved to another key was overwritten. A step counter in `param_groups` began at 4.

**Cause.** Loading replaced tensor options with copies. Schedulers stepped before the hooks ran. Slots were stored
one by one while another key referenced them. Trial steps shared the real options.

**Fix.** The encoding marks a constructor's tensor, which loading then fills; always filling it would corrupt a
base rate from which the loop derives another tensor. If the update changes the rate, it steps the schedulers
itself. Moved entries are copied first, and trial steps get copies.

**Cost.** A replay of such an update calls its schedulers. New updates carry the key `format.5`, and those without
it replay as before.

**Test.** `test_tensor_learning_rate_equals_a_plain_loop`, `test_scheduler_continues_from_the_rate_of_a_hook`,
`test_custom_optimizer_equals_a_plain_loop` and `test_trial_steps_do_not_change_param_groups` in
`tests/torch_adapter/test_update_writes.py`.
