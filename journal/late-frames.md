# Frames that arrive after an abort

## Problem

About 0.19 s of every stall did not depend on the time of the crash. A paced connection holds a window in flight and up to two unsent fragments,
together 0.2 s of the link. After an abort those bytes still crossed the link, were dropped at the fence, and were sent again.

## Options

| Option | Verdict |
|---|---|
| Reset the connections | The peer reports a failed link, and a handshake on a full link is slow. |
| Let the sender assume that its written frames have arrived | It saves a round trip. But a peer that had not started the operation has dropped them, and the attempt would fail. |
| Receive them into the operand store directly | A new step reuses that memory while a late frame may still be written. |
| **Receive them into private buffers, and delay the inventory** | Chosen. Operands enter the store when complete, and results go to the repair. |

A member sends a peer its inventory once a frame of a later operation shows that the peer's old frames have ended. Each side sends a keepalive for that, so that
neither waits for the other. The commit model's rules are unchanged: an operand is still reused by checksum, and a late result belongs to the attempt that is repaired.

An operand that was replaced after its inventory would give a wrong sum with matching checksums. The lane never does that, but the mistake would be silent, so a `REUSE`
frame now states the checksum and its receiver compares it.

## Gain by itself

`crash_stall.py --crashes 6` (8 groups, T = 1.85 s), both versions at the same time, at a load of 40:

| Version | Stalls by phase, s | Mean | Step, s |
|---|---|---|---|
| Before | 0.18, 0.18, 0.29, 0.79, 0.33, 0.17 | 0.32 | 1.95 |
| Late frames | 0.05, 0.08, 0.18, 0.59, 0.08, 0.06 | 0.17 | 1.94 |
