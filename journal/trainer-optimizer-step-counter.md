# `on_optimizer_step` saw the next `global_step`

The model tester `fifth-clients` traced the callbacks of a `Trainer`, also with 0.4.0. The plain loop counts a step after `on_optimizer_step`, but the epilogue
began with the completed step's counters. That event now gets those of the previous step.

Test: `test_trainer_counts_a_step_after_on_optimizer_step`.
