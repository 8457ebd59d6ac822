# Differences that only some outer steps of DiLoCo have

## Problem

A submission has one layout per job, with the size of the largest fragment. The final step must send all fragments, or up to `sync_every` consumed batches never reach most of the model.
An untrained parameter must be sent if a hook writes it, but a frozen base model must cost no traffic.

## Options

| Option | Judgment |
|---|---|
| One more outer step without batches per remaining fragment | Not built. Those steps would consume batch indexes, and shift the step numbers of a job that is extended. |
| Make untrained parameters buffers of the global model | Not built. A large buffer may change only if it does in the first step, and the stored jobs have them as parameters. |
| A dense array for everything | Not built. It is the traffic that fragments avoid. |
| **The rows of one sparse gradient per dtype** | Chosen. The core is unchanged. A step without such differences sends one bit per 1,024 elements in a second round, which is short beside an outer step. The rows are never compressed. |

The [first design](diloco.md) rejected sparse rows for the fragments themselves, because of compression. That still holds, so the due fragment keeps its dense arrays.
A job with one fragment and no untrained parameter has no such gradient. An update of 0.6.0 lacks it, and replays unchanged.

The outer optimizer steps every fragment in a loop's final step. A job that is extended later therefore differs from an uninterrupted one, unless its outer optimizer is `SGD(lr=1)` in one group.
