# Lists bypassed three further rules of the plain loop

**Found by.** The model helper `adapter`, which compared each check of `Replica._submit_gradients` with the path of `accumulate=True`.

| Rule | What a list did | Fix |
|---|---|---|
| Ranks that share samples must not draw one dropout mask for different parts. | The observation ended with the first batch. | Each batch is observed. |
| The ranks of one model must have equal `param_groups`. | They were compared in each batch, and not after the last one. | The submission compares them too. |
| Each gradient belongs to one batch. | A backward pass before the first batch counted once per group, and again for each lost batch. | It is refused when the loop begins to iterate its list. |

The other checks already ran per batch or per step: writes of parameters and optimizer state, frozen and unowned gradients, unsharded replicas, the scaler, hooks, schedulers and the loaders' inputs.
The device shares all of these paths with the CPU.

**Cost.** The observation costs each batch what it cost the first. A list with weights or metrics has one more all-reduce of five numbers per step, within its group.

**Tests.** `test_list_rules.py`. `test_combinations.py` compares 5 modes, 5 wrappers, 5 kinds of optimizer and 4 kinds of `state=` with a plain loop, on the CPU and on the device. To stay quick, one job holds
all kinds of optimizer and state, and another one only AdamW, which has paths of its own.
