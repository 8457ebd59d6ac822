# A JAX array aliases the state

**Found by.** The inventory of known issues (K14). It stays open. I tried three ways with JAX 0.10.2.

| Attempt | Result |
|---|---|
| Make the array read-only | `device_put` still aliases it. |
| Misalign the state by 16 bytes | JAX then copies it. But the arrays are the program's, and it may hold references to them, so the library cannot move them. |
| Refuse an alias in `jax.live_arrays()` before an update | It finds the alias, but also in a correct program whose variable of this step is still alive. Only a later read is wrong, and JAX reports none. |

**Test.** `test_jax_array_keeps_the_values_of_its_step` is an expected failure.
