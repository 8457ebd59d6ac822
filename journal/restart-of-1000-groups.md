# The restart of a service of 1,000 groups

**Problem (limit-8, K115).** `scenarios/long/storm-1000.toml` fails: the job resumes 1.3 to 1.5 s after a fault, against a limit of 1 s.
**It is faster now, but it still failed in most runs on the loaded machine.** It was not run on an idle one.

All figures are from one machine, with 1,000 members in four processes, the service and the runner on five reserved cores. The other 27 cores had a load of 70 to 380.

## Where the time goes

The times are in seconds after the fault's end, from the histories of one run before the changes, without cached bytecode.

| Fault | Phase | Half of the groups | 90% | Last |
|---|---|---|---|---|
| Restart | The handshake is complete | 0.77 | 0.84 | 0.87 |
| | The report is sent | 0.90 | 0.93 | 0.97 |
| | The report is confirmed | 0.98 | 0.99 | 1.00 |
| | The acknowledgement is sent; the commit follows at 1.19 | 1.13 | 1.17 | 1.19 |
| Pause of the service | The next directive has arrived | 0.13 | 0.16 | 0.18 |
| Pause of 500 members | The next directive has arrived | 0.12 | 0.15 | 0.16 |

Only the restart matters, and it has no long tail. A sampler in all processes, which slows them, gave these means of four restarts, in ms.

| Part | Before | After |
|---|---|---|
| The service's start: compiling its modules | 270 | 240 |
| The rest of the chaos agent's and the service's imports | 260 | 260 |
| Typer's parser, with the import of pydantic | 100 | 0 |
| scrypt in the first handshake | 57 | 0 |
| 1,000 handshakes, of which X25519 takes 80 | 300 | 270 |
| Reading and answering messages | 230 | 180 |
| Recovery, reviews and broadcasts | 170 | 140 |
| The rest of the event loop | 80 | 70 |
| The service waits, for the members or for its core | 100 | 100 |
| Total | 1,570 | 1,250 |

The second column lacks only the single mix of the token. The columns did not alternate, so differences below 50 ms mean nothing.
The members' backoff of at most 0.15 s overlaps with the imports, since the port opens first. Aggregators have no part, since a session starts directly.
The members use 1.3 to 1.7 core-seconds while the service's loop runs, so about three of the five cores are busy.

**The limit** is an estimated 0.25 s: 0.05 s for an interpreter with a minimum of imports, and per group 54 µs of X25519 and about 14 system calls of 10 µs.

**The service computes for over 90% of the time, so the speed of its one core decides.** On the reserved cores, which ran nothing else, one fixed Python loop took
300 to 670 µs, changing between cores and minutes. The likely cause is that they share physical cores with the loaded ones.

## Changes

| Change | Its own gain |
|---|---|
| `serve` converts well-formed options from Typer's declarations itself, and leaves all others to Typer. | 100 ms in the profile. [An earlier entry](control-plane-rounds.md) had rejected a second parser. A test compares both for every option. |
| A thread runs scrypt during the imports. | 57 ms in the profile |
| After a recovery, the repair checkpoint and the copy of a restore point wait for the first commit, as they do after an epoch change. | The first acknowledgements mostly span 25 to 60 ms instead of 100 ms. **Cost:** without a commit, the checkpoint starts 0.5 to 5 s later, and the copy 0.5 s. |
| The library's HKDF, and one mix of the token per process. | A responder's Noise state takes 134, 116 and 108 µs in an alternating benchmark. |

The tests are `tests/cli/test_plain_options.py`, the import test in `tests/cli/test_commands.py`, and `test_repairs_after_a_recovery_wait_for_its_first_commit_or_a_timeout`.

## Results

`max resume seconds` of the unchanged scenario, alternating with 0.6.0:

| Bytecode | Now | 0.6.0 |
|---|---|---|
| Cached, as in an installed package | 1.06, 1.05, 1.41 | 1.22, 1.36, 1.34 |
| None: a fresh checkout with `PYTHONDONTWRITEBYTECODE` | **0.98**, 1.69, 1.24 | 1.35, 1.67, 1.46 |

Two runs before the last change gave 0.997 (cached) and 1.49. The noise exceeds both the gain and the cost of compiling.

## What stands in the way

The remaining profile is flat. The largest part, the handshakes, cannot use a thread: two threads made X25519 no faster, since `cryptography` keeps the GIL.

- **Not built:** a forked process that does the handshakes during the imports, for an estimated 0.2 to 0.3 s. It needs the job id from the log, and must stop and die with the service, whose port it holds.
- **Rejected:** one ephemeral key for a batch of handshakes (40 ms), which Noise forbids, and a recovery without the round that confirms the reports (90 ms), on which its proof depends.
- Importing the pool and the store on first use would save about 35 ms, or half of that with cached bytecode.

The takeover at 2,048 x 64 was not measured again.

## On a separate machine

On an idle machine of 32 cores with cached bytecode, alternating, the restart took 1.61, 1.79 and 1.41 s in 0.6.0, and 1.58, 1.59 and 1.42 s in 18cb6ef8. **That is no gain beyond the noise, and the scenario failed in all runs.**
The job's first start took 1.04 to 1.72 s in 0.6.0 and 1.08 to 1.19 s now, so it exceeds the limit too.
