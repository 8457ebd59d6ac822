# Another order of modules lost optimizer state and blocked replays

**Found by.** The model testers `connectors` and `operator-tools`.

**Symptom.** With a ModuleDict built from a set, a killed job could not resume, and a loaded layer's Adam state
restarted.

**Cause.** Packed gradients, buffers, `requires_grad` and the kinds of optimizer entries were indexed in
registration order, while all checks compare sorted names.

**Fix.** They are in name order. A bit in each kind, a prefix of the mask and the update's key `format.5` tell the
new order from the old. Refusing another order was rejected, since a user cannot recover a random one.

**Cost.** States and updates of earlier versions record no order, so they still need their job's.

**Test.** `test_member_with_another_order_heals_replays_and_contributes` in
`tests/torch_adapter/test_parameter_order.py`.
