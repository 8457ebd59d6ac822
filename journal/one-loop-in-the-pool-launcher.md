# One loop starts and stops a pool's groups

## Problem

A pool's launcher had two tasks. One executed assignments and stopped groups, and the launcher's main task started them. The flag
`_is_moving` coordinated them, but did not cover the first start, and the main task stopped starting groups while the other
still accepted positions. A spare therefore ran a revoked position, and a drained machine kept one.

## Options

| Option | Outcome |
|---|---|
| Check the position again before the first start. | Not built. It repairs one of the two gaps. |
| Execute assignments in the main task. | Not built. A drain or a hung disk would delay its reaction to signals and to errors of other tasks. |
| Start groups in the task that executes assignments. | Chosen. The main task only waits until that loop reports the end of all groups. |

## Cost

While the loop awaits a drain or the write of its record, it checks no group for a crash loop or a late start. Each group's own
supervisor keeps running, and the pool's deadline covers a disk that hangs.
