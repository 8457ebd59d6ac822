# Heals that restarted from zero

A learner gives up its snapshot when no source has offered some chunk for 5 s. Three situations caused that
although the chunks existed, or could have.

## A service restart

The service announces the groups that are connected to it, which after a recovery may be half of them.
The learner dropped the others and found chunks missing. It revised that verdict only once every source
had answered a probe, and it probes ten a second while it has enough to do. So the verdict outlived the
timeout from about 50 sources on.

| Option | Verdict |
|---|---|
| The service delays its announcement after a recovery | Not built. No delay covers groups that are cut off from the service but not from the learner. |
| Data is not missing while a source has yet to answer | Chosen. Alone, it still needs the groups to reconnect within 5 s. |
| The learner keeps earlier sources until its snapshot changes | Chosen. A dead source costs a refused connection, or 20 s before data counts as missing. |

A third cause was found by reading. A transfer that the service restored from its log had a lease from
time 0, so its snapshot was released if the learner took more than 6 s to reconnect.

## The loss of adjacent groups

A chunk is on three neighbors in the epoch's list of holders, and that list was sorted.

| Order of the holders | Verdict |
|---|---|
| Another mapping from stripe to chunks | It would need a second disk format. |
| Random | Each of n triples is lost with probability 1/64, so a quarter of 128 groups takes a chunk in most cases. |
| By host name | The service does not know racks, and a group spans machines. |
| The i-th holder at position 3i mod n | Chosen. A triple spans at least a third of the groups. Records and files keep their format. |

Its weakness is a job whose groups are dealt round-robin to exactly a third as many machines.

`heal_time.py single --sources 11 --state-mib 32 --link-mbit 20 --gradient-mib 0.1 --fault lose_quarter`,
one run each:

| Order | Snapshots | State bytes received / shard | Heal, s |
|---|---|---|---|
| Sorted | 2 | 1.73 | 30.2 |
| Spread | 1 | 1.07 | 19.8 |

## One source among hundreds of relays

When one group healed 255, 19 transfers were aborted. Reading the code gave three causes. The first two
are reproduced by tests with two or three members; the run at 256 groups was not repeated for this change.

| Cause | Change |
|---|---|
| One failed request erased the only holder's offer, and its next probe came after those of 254 relays | It is probed first. Data is missing only once every source was asked after the missing set last changed. |
| The 5 s ran while anything was missing, even if relays kept delivering those chunks | They apply to one unchanged set of one object. |
| The 20 s for a slow source counted from its last answer, which is old if it was not asked | They count from its first timeout. |

Real loss is detected one round of probes later: 5 ms per source.
