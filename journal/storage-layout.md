# Storage layout

## The problem

A holder syncs up to 200 bids a second on 2 cores before it may send their receipts. A bid has 500 to 20,000 pieces, and
from 1% to all of its bytes are new. The bytes are written once, never updated, and deleted by age if at all.

## Options

All four share pieces within a slot and share syncs. The three that lost are in `experiments/storage-layout`, with their
write paths only, 16 MB memtables and no compression.

| Layout | Payload bytes go to |
|---|---|
| key per piece | A Pebble value for each piece |
| pack per bid | One Pebble value for a bid's new pieces |
| pack, separated | The same, with Pebble's value separation |
| **pack files** | A file for each slot. Pebble holds the bids and their places |

Five bursts of 500 ms, open loop, `GOMAXPROCS=2`, one run of each. The 32-core machine was shared, with a load average
of 30 to 45, so the latencies are noisy. CPU includes flushes and compactions.

| Bids | Layout | p50 ms | p99 ms | CPU ms/bid | KB written/bid |
|---|---|---|---|---|---|
| 1.5 MB, 69 KB new, 200/s | key per piece | 2.0 | 5.4 | 2.0 | 212 |
| | pack per bid | 1.9 | 5.9 | 1.4 | 136 |
| | pack, separated | 1.8 | 21.4 | 1.5 | 136 |
| | **pack files** | 2.5 | 9.7 | 1.3 | 77 |
| 1.5 MB, all new, 200/s | key per piece | 245 | 607 | 36.5 | 7,020 |
| | pack per bid | 6.0 | 117 | 10.1 | 3,594 |
| | pack, separated | 5.6 | 58 | 9.8 | 3,050 |
| | **pack files** | 7.3 | 21 | 4.0 | 1,519 |
| 10 MB, all new, 20/s | key per piece | 134 | 381 | 262 | 48,420 |
| | pack per bid | 25 | 96 | 116 | 30,938 |
| | pack, separated | 25 | 109 | 70 | 20,309 |
| | **pack files** | 28 | 42 | 25 | 10,071 |

## Choice

Pack files. They lose the median by 0.5 to 3 ms, since a bid waits for two syncs in turn, and in the light case they lost
the p99 to two of the others. In return each byte is written once, and the worst case takes 0.8 of a core where the best
layout inside Pebble takes 2: all that the relay has. Pebble then sees 2 KB a bid, so a 2 MB memtable is enough, and
opening took 5, 7, 7 and 11 ms at 0, 10,000, 100,000 and 1,000,000 bids. The process that wrote the million peaked at 36 MB.

The two syncs could run together. A crash between them would then leave a listed bid without its bytes, which repair
would count as a copy until the scrub reached it. That was not built.

## Pebble and failing disks

Pebble calls `Fatalf` when a write to its log or manifest fails. It is therefore given a file system that reports no
such failure: from the first one, all changes are discarded, as if the power had gone. The store checks for that after
each commit, returns the error, and reopens the database once a probe write succeeds.

## Faults that the tests found

| Wrong guess | What happened | Fix |
|---|---|---|
| A folder that exists has been synced | Its creation succeeded, its sync and the clean-up failed, and the next bid was acknowledged in it. A power cut then lost the bid | Remember which folder this run has synced |
| A corrupt table is reported once | A late report dropped the range again, with the bids that had just been restored | Read the range before dropping it |
| A file does not alter what it is asked to write | Pebble's `vfs.File` may, and its in-memory file does under `-race`. Blobs bypassed the buffer and were changed in the caller's hands | Everything goes through the buffer |

## On the wire

The courier describes a payload as runs copied from an earlier bid that the peer has, names for blobs, and the new bytes.
A bid with 25 new transactions of 500 and nine known blobs costs 18 KB, averaged over 500 bids with the first included,
and 0.5 ms from one cache to the other. Names for all its pieces would add 16 KB. A bid of 3,000 new transactions costs
1.51 MB and 9.6 ms, of which map operations on a full cache are the largest part (`go test ./internal/courier -bench Ship -cpu 2` at `3e12890`).

Choosing the earlier bid by last use was wrong. After one lost shipment, a later one could name the lost bid as its base,
and five shipments cost 953 KB to recover 662 KB. The base is now the builder's newest bid, and a shipment whose base is
being fetched waits for it.
