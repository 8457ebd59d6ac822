# An update that only an unreachable group held was adopted in every epoch

The model tester `service` found this with a one-way partition between two machines: 34 epochs, and no step in 180 s.
After a stalled fetch, the service dropped the adopted step and ended the epoch. The holder was still a member and had
acknowledged, so the next proposal adopted the step again.

A step that an epoch has dropped is no longer offered to the next one. That epoch runs the all-reduce, which reports the
failed links. A step that an earlier term may have saved is never dropped, as before. The cost is that the holder undoes
its update. Test: `test_update_of_an_unreachable_member_is_adopted_once` in `tests/scenarios/test_partitions.py`.
