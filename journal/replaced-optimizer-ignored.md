# A replaced optimizer was ignored

The model tester `fifth-clients` assigned another optimizer in a Lightning hook and in a `Trainer` callback. The Replica kept stepping the first one, and
the weights ended 34% and 12% from the plain frameworks', also with 0.4.0. The optimizer's state is part of the job's fixed layout, so both
integrations now refuse the replacement before its first step is submitted.

Tests: `test_lightning_refuses_a_replaced_optimizer`, `test_trainer_refuses_a_change_in_training`.
