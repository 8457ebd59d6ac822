# Clipping omitted trainable parameters outside the optimizer

The model tester `closing-clients` optimized a head and did not freeze the rest. The plain `Trainer`, and
`accelerator.clip_grad_norm_(model.parameters(), ...)`, use the whole model's norm. A job reduces only the optimizers'
gradients, so it silently took larger steps.

An equal result needs the mean of the other gradients, and after `optimizer.zero_grad()` their sum over all steps as state.
So `ClippingGuard` refuses the step before its submission if such a gradient is among the clipped ones, and either the group's
own norm exceeds `max_norm` or that gradient includes earlier steps. Otherwise the mean's norm is below the limit, and neither
loop clips. The test is conservative: the mean's norm may be lower than a group's. The logged norm still covers only the optimizers'
parameters. Lightning clips only those, and was correct.

Cost: the model tester `gradient-check` found two programs that are now refused, although a plain loop never clips them and
0.4.0 equalled it. One calls `optimizer.zero_grad()` and clips to 1000, with a norm of at most 2.29. The other clips to 2.25,
which a group's own norm exceeds, while the mean's is at most 2.195. The first also ends a job that is upgraded from 0.4.0.
`requires_grad=False` on the parameters outside the optimizer avoids the refusal.

Test: `tests/frameworks/test_unused_gradients.py`.
