# The pool exchanged a partly drained machine too early, or never

The model tester `tester-operator4` found both cases in the [deadline of a partly drained machine](drained-group-blocked-a-spare.md).

| Case | Before | After, in one run of the tester's script |
|---|---|---|
| Group 0 is drained, and the machine of groups 2 and 3 is lost. The pool killed group 1, the only source of two heals. This was a regression from 0.6.0, which took 32 s. | 65 to 88 s | 25 s |
| Two machines each have a drained group, in a job of 4 or 6 groups at its minimum. | No step in 100 s, beside two spares | 18 and 17 s |

**Cause.** The deadline counted every stall against such a machine, even one that its drained group had no part in. It also counted drains toward "most groups do not train", which is meant for faults of the whole job.

**Fix.** The deadline runs only if the job cannot reach its minimum without the drained groups. A machine stays while it is the only source of the others' heals. Drains do not count as a fault of the job.

**Tests.** `test_partly_drained_machine_stays_while_the_other_groups_heal_from_it` and `test_one_of_two_partly_drained_machines_is_exchanged_and_the_other_stays_as_its_source` in `tests/pool/test_deadlines.py`.
