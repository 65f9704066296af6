# A network that would not form

## The problem

A thousand relays on 160 machines, started at once on empty disks, never formed a network. Some voters completed no handshake in two minutes, and a new network waits for every voter.
Each 2-core machine had six or seven relays.

It shows on one machine with 400 relays, if each voter has a twentieth of a core. One voter sent 106 sealed packets in 48 s and rejected 12,138.
It spent 72% of its CPU on hellos of its own, and had 247 goroutines queued to compose or write one.

## The cause

Every dial had a goroutine, and one goroutine answered all hellos and welcomes. It got one turn among hundreds, so its queue was more than 5 s long. After 5 s an attempt was thrown away and its
welcome ignored. The next message began another, with a new key exchange at both ends. So past some load, no work was ever finished.

## What changed

| Change | Why |
|---|---|
| An unanswered hello rests, and is used again | A handshake now costs one key exchange, however late its answer |
| One goroutine does all of it, with an equal share for each queue | Dialling cannot starve answering |
| Voters have a lane of their own, and warming up waits for the queue | 34 handshakes decide whether anyone can serve, and the other 965 do not |
| Hellos are repeated less often in a large roster, with jitter | 3 in 5 s at 1,000 relays, where there were 16 |
| Followers spread their first save of the file's builders, their retries and their roll calls | Each sent the whole list to five regions at once, and again a second after it failed |

With the first four, the same starved voter sent 7,285 sealed packets and rejected 182. They were not measured apart. A longer lifetime for an attempt was not tried, as it only moves the load at which it fails.

## At 1,000 relays

`experiments/cold-start/run.sh ./tollgate 200 0-7 8-31 50`, three runs each, alternating, on a quiet 32-core machine. The 35 voters share 8 cores, and 100 followers are sampled.

| | All voters first ready, s | All relays ready, s | Failed saves |
|---|---|---|---|
| Before (3a2c7a7) | Not in 52; 20; 25 | Never: at most 12 of the 100 at the end | 40, 17, 1 |
| After (70b5b0e) | 34; 6; 6 | Not in 53, with 73 of the 100; 35; 29 | 0 |

The first run of the new code lost the most CPU to its host. The followers fill their 24 cores, which may be most of their time. In both quick runs the voters went stale once or twice as the last followers joined, for a reason not found.
A devnet of 1,000 relays, with its shaper, did not become ready on a machine that other work was filling. [Another entry](forty-machines.md) has runs on separate machines.
