# Making 10,000 valid bids a second

A Kestrel slot has 5,400 bids of 1.5 MB: 8 GB, nearly all due within 500 ms. Each must be valid, and the generator often
shares its machine with the relays. All figures are from a 32-core AMD EPYC machine that other heavy jobs were using,
with a load average of 23 to 90.

## Keep the signature, remake the payload

| CPU ms a bid | Shared | Unique |
|---|---|---|
| Hash the transactions | 1.0 | 4.4 |
| Sign | 0.5 | 0.5 |
| Remake the pieces, with their hashes | 0.3 | 1.9 |

Doing the first two when a bid is due would take 15 to 49 cores during the burst. Keeping every payload would take up to
8 GB a slot. Neither was built. The generator hashes and signs one slot ahead, keeps about 1.3 KB and a list of transaction
numbers for each bid, and remakes the few payloads that relays ask for. A process that ran 45 small slots held 132 to 137 MB
from about its 15th slot on.

This needs the parents ahead of time, which is why the scripted chain is a pure function of its seed. On an outside
chain, only the hashing is done ahead.

One trap: remade transactions have no SHA-256 names, to save time, and `ethtest.Body.Digest` remembers work by name. It
took every transaction for the first one. The sign was a benchmark that hashed 1.5 MB in 0.57 ms, faster than Keccak can run.

## A proposer in mid-burst shortens the burst

A signed block closes the auction. In the first `kestrel` run the proposer signed as soon as it had a header, and 8,328 of
16,706 bids got the cheap answer `auction_closed`. The proposer still asks in the burst, but by default it now holds
the block until 400 ms after it, and 2 of 16,706 got that answer. So Kestrel's delivery times are taken after the peak.
The small and the fault scenarios set `hold_block = false`, and deliver at the peak.

## Lateness

| Run | Lateness p99, ms |
|---|---|
| `kestrel`, one sending goroutine | 8.2, and 276 at a load average near 90 |
| The same, with garbage collection paused for the burst | 29.2 |
| The same, with seven sending goroutines | 10.1 |
| `kestrel`, one process for each region | 9.3 |
| `one-site` | 1.2 |
| `kestrel-worst` on 5 relays | 13.8 |
| `kestrel-worst` on 40 relays, which saturated the machine | 4,212 |
| 100,000 bids a second from 3,000 builders, on 5 relays | 34.6 |

Each figure is one run, and the other jobs' noise is larger than the differences among the first three. So these runs do not
show that pausing the collector helps. It stays because the runtime's trace showed a collection for every 100 MB allocated,
with pauses of 1 to 12 ms each (seen while reading bids back). I expected the generator's own work to set its lateness. The median was 0.1 to 0.5 ms in
every run but the two saturated ones, which points instead at waiting for a core.

## The report's costs were wrong twice

Reading bids back was counted as a slot's cost, which took the bytes between regions from under 200 MB to 320. With the read-back off,
the report said 150 MB, and I published that. But the first sample came at the first burst, so a three-slot run left out a third of its
quiet bids and still divided by three. The true figure is about 190 MB. Bytes and CPU a slot from before a5dff5d, wherever this journal
gives them, are low by up to a fifth in runs of three slots, and more in shorter ones. Comparisons within one table stand.
