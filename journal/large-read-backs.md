# Read-backs wait for a holder that is sending

**Problem.** With 32 readers of 8.8 MB bids, a tester (a model) saw 39 to 59% of tries time out, and three times the bytes move. A relay asked another holder after a round trip and 70 ms, whatever the size. Each sent the whole payload, so all were later.

| Option | Verdict |
|---|---|
| Patience by size | The reader does not know the size, and the wait is mostly for other readers. Not built |
| A long patience always | A lost request would take a second to repeat. Not built |
| The holder says at once that it is sending, and has 1.5 s from then or from its last payload | All succeeded on running relays, at 1.46 below. It fails if a link shares itself among payloads, so that none arrives for long |
| **The same word, and 1 s plus 400 ms for each read-back in hand, up to 10 s** | Chosen. It is one rule, and needs no state for each holder |

The cost is that a holder which dies after its word, or has a damaged copy, holds a lone read-back up for 1.4 s.

Osprey on five relays, with 5 MB shared and 3 MB of access list, on four busy cores. The last column counts all loopback traffic while bids were read, so 1 is the answers alone.

| | Seed | Read | Timed out | Slowest, ms | Bytes moved for each one read |
|---|---|---|---|---|---|
| Before | 6731 | 85 | 30 | 3,132 | 6.66 |
| After | 6732 | 94 | 0 | 1,531 | 1.26 |
| After | 6733 | 67 | 0 | 1,660 | 1.43 |
| After | 6734 | 71 | 0 | 1,786 | 1.68 |

The three later runs failed P5 on those cores, and two of them P4, while bids came and before any was read. So did an earlier run of the old build.

**A holder that failed as it sent cost the read-back.** A tester (a model) saw that with five in hand the wait lasts the whole 3 s, so no other holder was asked.
The limit now counts from the wait's end, and the wait ends once gossip says that the holder is down. One with a damaged copy is still waited for. The first change alone leaves a dead holder up to 10 s.

On five running relays one was frozen as 32 readers fetched bids of 1 or 3 MB. Before, 5 of 259 read-backs at the others were refused or took over 4 s, in two of five runs. After, none of 204 did in four runs, and the slowest took 1.5 s.
`TestAReadBackAsksAnotherHolderIfTheOneThatIsSendingFails` failed without each change. The simulator cannot show this, since a payload that has begun to leave outlives its sender there.
