# The audit

**Problem.** A machine that computes wrong gradients passes every checksum, since all groups apply the same sum.

| Where digests are compared | Outcome |
|---|---|
| In the acknowledgements | Rejected. A recovery may save an acknowledged step without the service's verdict. |
| In the all-reduce's withheld block | Rejected. It needs a slot per contributor, and the service must choose the third group anyway. |
| In the service, before any contributor starts its all-reduce | Chosen. It costs two round trips, and the overlap of the all-reduce, in audited steps. |

The service requests a probe only once the owner has reported that batch. A bad batch therefore crashes no second group, and the deciding
third computation is the same request. A probe follows the group's own list, since a first computation that is discarded would disable the
warm-up check. It discards the kept sum, so a failure in an audited step makes the survivors repeat their lists.

**Wrong guess.** The first version reported a digest as soon as the gradient was stored. In 1 of 486 simulator seeds, a flipped bit of the
state then failed the audit before the verification found it, and a healthy group stayed out for good. An audited computation now answers
only after its state is verified.

**Open.** The exclusion is in the service's memory. Only a pool's cordon is durable.

**Tests.** `tests/scenarios/test_audit.py`, `tests/member/test_accumulation.py` and `tests/pool/test_assignments.py`.
