# `callback_metrics` lacked a logged name in its first step

The model tester `fifth-clients` read `callback_metrics["train_loss"]` in `on_train_batch_end` under accumulation, and got KeyError, also with 0.4.0.
A step's values were published only as means, after its all-reduce.

A name without a mean now has the group's own value until the optimizer's step, which removes it before it could be saved. Later steps still show the
last mean between micro-batches, so that callbacks decide alike in all groups.

Test: `test_lightning_callback_metrics_have_a_name_before_its_first_mean`.
