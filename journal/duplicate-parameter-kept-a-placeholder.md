# A parameter that an optimizer lists twice kept a placeholder gradient

The model tester `gradient-check` listed a parameter twice, as happens with tied weights, in an Accelerate optimizer that
does not step last. If it was frozen, the job was refused. If it was unused, momentum and weight decay silently moved it.
This was a regression of the [fix for zero gradients](zero-gradients-were-dropped.md), and in no release.

`PendingSteps.add_optimizer` gives a parameter without a gradient a placeholder, and recorded that as a real gradient
on the second visit. It now skips the parameters that have a placeholder.

Test: `test_unused_parameter_that_an_optimizer_lists_twice_is_skipped` in `tests/frameworks/test_unused_gradients.py`.
