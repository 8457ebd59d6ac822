# A `Trainer` callback that lowered the accumulation dropped samples

The model tester `fifth-clients` lowered `gradient_accumulation_steps` in `on_step_end`, and 284 of 956 samples were skipped, also with 0.4.0. Each step
took that many of the loader's fixed micro-batches. A higher value was ignored. The change is now refused, as in Lightning and Accelerate.

Test: `test_trainer_refuses_a_change_in_training`.
