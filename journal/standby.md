# Standbys

## Problem

The loss of the service's machine stalled a job until an operator started another service. Every
start is already a recovery with a proof, so a takeover needs no log replication. The open questions
were when a standby may take a term, and how processes find it.

## When to take a term

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| The standby stops hearing the service. | A cut between the two displaces a working service, which then does the same in return. |
| A fixed number of groups have lost the service. | It repeats the recovery's rules in a weaker form. With blank disks or a small minimum it takes useless terms and misses possible ones. |
| Rehearse the recovery on the votes. | Chosen. `find_obstacle` decides both whether a standby may take over and whether a service counts as working, so the two cannot disagree. |

Only groups without a working service vote. If they alone form a proof, the service cannot start an
epoch, reports within about 2 s that it is not working, and its remaining groups vote too. That path
is the slowest one: a stall of 4.3 s in one run of `scenarios/service-standby-partition.toml`.

A vote is a second message and not part of `Hello`, so that it can omit the epoch record, which is
as large as the job. A takeover needs votes that arrive after the standby's delay, because the later
standby still holds the votes that elected the earlier one.

## Old disks

In an automatic takeover, the first two proofs count only leaders whose process has been in an
epoch. With that condition removed, `test_old_disk_completes_no_proof_of_a_standby` forks: the standby
recovers epoch 1 at step 0, and starts a second epoch 2. The cost is that a job whose members all
restart without the service and without one group needs `recover --take-over`.

A blank group's sync used to count if that group had a single service address. With learned
addresses, a replaced machine can have one address and still have forgotten a promise to a standby.
Groups therefore store that they have known a standby, and one such report ends the exception for
all. The addresses themselves are not stored: after a resubmission they may belong to another job.

## Time

`benchmarks/takeover.py --runs 7`: 4 groups, 0.1 s computations, on a heavily loaded 32-core machine.
The time ends at the new term's second commit, since the first may have been acknowledged before.

| Loss | Median | Maximum |
|---|---|---|
| The process dies | 0.67 s | 0.83 s |
| It dies with a group | 1.92 s | 2.02 s |
| The machine is silent | 2.52 s | 2.68 s |
| It is silent with a group | 3.99 s | 4.09 s |

The last row is 2 s of silence, about 0.4 s of votes and recovery, 1.25 s to remove the group, and the
steps. The usual grace period of 2 s would exceed 5 s by arithmetic, so a takeover has 0.25 s: the
groups are already dialing. With 256 lightweight groups, one silent loss stalled the job for 3.6 s.

## Groups that reach only a standby

They stayed out, and if neither service reached enough groups the job stalled. A takeover for their sake
would start a duel, and a forwarding port needs another firewall rule and would attract groups that have
a direct route. The standby therefore forwards a session on request, after 5 s, which exceeds the times
above. Forwarding only to a working service fails the split case, where the service works only with the
relayed groups. Always forwarding withholds their votes. The two alternate.

## What failed

- A service that had just been fenced won the votes of its own former groups before they reached its
  successor. It now ignores votes for 2 s.
- The active service's status was answered below the layer that knows the standbys, so launchers
  learned none. The simulator has no launcher and missed that.
- After the first machine's replacement had taken over, clients that knew only standbys found no
  service. A standby now names the working one.
- Among the first 3,076 seeds with standbys, two stalled, both for older defects. In one, a group that
  missed the start of an epoch never sent another acknowledgement; `missed-epoch-start.txt` covers it.
  In the other, learners were sent to a checkpoint whose disks were lost.
