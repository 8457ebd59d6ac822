# Stragglers and a true goodput

## Problem

One link at a quarter of its rate cost 56% of the throughput, and nothing named it. With two machines of 15 dead, the status
showed a goodput of 97.5% while 37% was lost.

## Finding a slow link

Every member of a sliced all-reduce waits for the slowest, so durations do not tell them apart. Options, of which only the last was built:

| Signal | Why not, or result |
|---|---|
| The peer whose frame arrives last | With two levels, most members blame a peer that only relays the delay. |
| A bandwidth probe between launchers | It needs a suspicion first, and competes with the all-reduce that it should explain. |
| The kernel's `tcpi_busy_time`, less `tcpi_rwnd_limited` | Pacing limits the windows on exactly the saturated links, so the subtraction would remove the signal. |
| `tcpi_busy_time` of all flows but the slowest, less the group's lead in computation | Chosen. A link at a quarter of its rate measured 3.8 and 4.0 times the median. |

The lead matters because a group that finishes early fills the windows of peers that do not read yet, and would look slow.

## Uneven batches

A rule of "15 of 16 steps above 1.2 times the median" gives about 1.6 false verdicts per million steps of a group if 35% of
its steps are that slow by chance, which is dozens in a large job. The mean logarithm must therefore exceed seven standard
errors. Batch lengths that repeat with the group count look exactly like a slow machine, and move to another group after an
epoch change. A machine without a normal baseline in the same epoch is therefore only exchanged, and judged by the result.

## Goodput

The best step time ever seen would be a simple reference, but a program that later takes longer steps by design would then
lose goodput for good. The reference is instead the median of recent intervals without a known disturbance.

The first version showed 78.0% where the members' records gave 72.6%, with one slow link in 85 s. The steps before a
suspicion had counted as undisturbed. They are now charged once the straggler is named. Charging them at the suspicion would
count the random runs of long batches as losses.

## A reference that never formed

With 70 machines the status showed 76.2%, and the records 74.5%. A log of every interval in a rehearsal showed two causes.

- A healthy group's link was suspected of 5% of the step in about half of the steps, which were no longer than the others. Such steps did not count as undisturbed, so a new
  service had only 7 of the 8 intervals for a reference. The slow link then cost its estimate of 17% instead of its true 28%, which hid 6.5 s. With 20 machines nothing was suspected, and the figures agreed.
- The step around a fault counted as useful for the median of the last 32 steps, which a straggler had raised by 0.1 to 0.2 s.

Weakly suspected steps now replace missing intervals of the reference, and the step around a fault is measured against the reference. Ignoring weak suspicions was simpler, but a machine
that becomes 15% slower would then cost nothing. Over the first 385 s of the next run, the status showed 78.9% and the records 79.2%.

## An error in the other direction, which is open

A complete run on that code passed the checker, but its status showed 70.0% and its records 74.8%, which is about 85 s of extra loss. The benchmark deletes the incident logs, so the cause is not proven.
The logs of the preceding, stopped run had no such error: their sum was the wall time, and their goodput was within 0.9 points after 1,052 s.

The likely cause is an outage that `serve` opens from the outdated mark of its own log. It corrects that once it has copied a standby's log. A standby that takes over before then ends the
copied incident with all its seconds, and the merge prefers the larger of two ended incidents. In the failed run a standby took over beside a restarted `serve` after four of the seven power cuts.
Two trackers reproduce that order: an outage of 10 s counted as 79 s.
A service that ends an inherited stall now counts it as zero if its own clock has a saved step over 3 s after that stall's start. One run with `--minutes 8` then showed 75.7% against 75.3%.
It has fewer power cuts, and may not have had that order of events.
