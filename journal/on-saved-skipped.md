# A live member missed `on_saved`

A model tester cut off a group after its acknowledgement and restarted the service. Only the service's memory
had the commit at which that group was removed. A rank that outlived its rank 0 missed the callback too, since
a new leader passed on no commit of its predecessor's step.

An epoch record now lists the last saved step of up to 64 epochs that a group has left, until an epoch has all
groups. Every member of such an epoch has applied that step, so a leader announces its own acknowledged value.
The list survives a lost log, and is no evidence in a recovery. Older records have an empty one. A rank's `Join`
names its applied step, so a new leader sends the commit to exactly the ranks that wait for it.

Test: `tests/scenarios/test_known_omissions.py`.
