# Soak: what grows over 300 slots

## The problem

A soak at reduced load saw peak memory creep from 160 to 178 MB, with no cause found, and did not measure the disk.

## Method

`tollgate devnet --scenario experiments/scenarios/soak.toml`: 40 relays, 300 slots of 4 s, 10,000 bids/s for 500 ms with nine
blobs, 2 s of steady bids, 3% reorgs, and a retention of 4 minutes. Other programs shared the machine (32 AMD EPYC cores,
one disk; load average 17 to 73 in the first run, 31 to 120 in the second), so the latencies say little.

Every 10 slots, between bursts, a script read each relay's `/metrics` and the size of its data folder. It then took
`/debug/pprof/heap?gc=1`, which forces a collection, and read the live heap. "Outside Go" is resident memory less
`go_memstats_sys_bytes`, plus `go_memstats_heap_released_bytes`.

There were two runs. The first had the relay of 3a6df6a and seed 70564359. The second had 0343235 with the fix below, and seed 914295258.

## Figures

Each cell has the first run, then the second. Memory is the mean of 40 relays, in MB.

| Slot | Resident | Outside Go | Live heap | Most goroutines | Most open files | All data, GB |
|---|---|---|---|---|---|---|
| 10 | 127 / 126 | 12 / 12 | 47 / 48 | 240 / 256 | 113 / 121 | 3.9 / 3.7 |
| 30 | 131 / 132 | 18 / 16 | 49 / 49 | 239 / 254 | 113 / 120 | 11.6 / 11.4 |
| 60 | 140 / 138 | 24 / 21 | 49 / 50 | 244 / 250 | 117 / 116 | 23.1 / 23.4 |
| 100 | 147 / 142 | 31 / 24 | 51 / 51 | 239 / 252 | 113 / 118 | 25.1 / 25.1 |
| 150 | 154 / 141 | 35 / 25 | 49 / 50 | 238 / 260 | 113 / 123 | 25.3 / 24.9 |
| 200 | 154 / 142 | 38 / 25 | 50 / 53 | 241 / 255 | 116 / 121 | 25.3 / 23.6 |
| 250 | 159 / 146 | 41 / 25 | 50 / 51 | 241 / 249 | 116 / 115 | 24.1 / 24.4 |
| 290 | 161 / 146 | 42 / 25 | 51 / 51 | 241 / 251 | 115 / 118 | 24.2 / 25.1 |

The last row is slot 290, because the read-back has begun by the next sample.

| | First run | Second run |
|---|---|---|
| Violations | 0 | 0 |
| Bids; saved; read back | 1,573,394; 41,291; 4,569 | 1,573,278; 39,979; 5,032 |
| Slots marked with a reorg | 11 | 7 |
| Highest peak of memory, halfway; after the read-back | 265; 455 MB | 233; 399 MB |
| Bid to everywhere p99; getHeader p99 | 356; 42 ms | 381; 50 ms |
| One winner in the burst, with one date | 98.3% | 97.7% |

The last two rows miss their targets, as do the time to answer a bid and the value served.

## The creep was malloc's

The heap profiles of all 40 relays were flat, apart from the transaction memo (0.5 to 0.9 MB a relay, and capped at 50,000
entries). The growth was outside Go, and only on voters. `/proc/PID/smaps` showed where: a busy voter had 50 MB resident in six
of glibc's arenas, for Pebble caches of 24 MiB in all. Pebble allocates on whichever thread runs it, and a block freed in one
arena is of no use to another. That ends only when every arena has had its own peak.

| Option | Result |
|---|---|
| Leave it | Outside Go, 31 MB at slot 100 and 42 MB at slot 290, still rising |
| `MALLOC_ARENA_MAX=1` in the systemd unit and the image | Not tried: it misses every other way of starting a relay |
| Build without cgo, so that Pebble uses the Go heap | Not tried: the BLS library needs cgo |
| **One arena, set by the binary** (`internal/onearena` at `3e12890`) | Outside Go, 24 MB at slot 100 and 25 MB at slot 290 |

The rise that remains, over the first 100 slots, fits the caches filling. After that, mean resident memory
moves between 140 and 146 MB at the slots examined. The cost of sharing one arena's lock was not measured apart.

## The disk grew faster than documented

From slot 10 to slot 60 of the first run, before retention began, the network wrote 383 MB a slot, for 135 saved bids with 12.4 copies each.

| A voter in | Bids stored a slot | KB a bid | MB a slot | GB in 7,200 slots |
|---|---|---|---|---|
| us-east | 79 | 195 | 15.4 | 111 |
| eu-west | 51 | 219 | 11.0 | 79 |
| us-west | 44 | 247 | 10.8 | 78 |
| eu-north | 36 | 256 | 9.3 | 67 |
| tokyo | 29 | 282 | 8.3 | 60 |

[Storage](../docs/dev/storage.md#growth) gave 69 KB a bid and 50 GB a day. Its benchmark still gives 69 KB, but it plays one builder
with the same nine blobs. Here builders share no transactions and draw on 24 blobs. The page now leads with these figures.

Once retention began, packs, index and ledger all levelled off. A follower's folder grew by 1.7 MB in all, since the list of
delivered blocks is kept for ever.

## Also found

- The load read back bids that retention had deleted, which the checker would have counted as lost. It now skips them, so
  the soak reads back only its last 60 slots.
- The read-back, 4,620 payloads in 16 s, sets the peak of memory: in the first run it was 275 MB until then. The payload cache may hold 128 MiB, and the collector's limit
  is 400 MiB. That peak was not profiled.
- Relays logged `a clock is out` once in the first run and four times in the second, although all share one clock. The cause was not looked for.

## 1,350 short slots

`tollgate devnet --scenario soak`, at 2e1bacef on seed 330268131, on one core of a machine whose load average reached 140. **It missed both aims.**

1,331 of the 1,338 slots with a timely bid were sold, which is 99.48%. Ten more had no bid in time after a reorg. There were 16 violations, of the rules on service in P1, P4 and P5.
The unsold slots were 359 to 385, and 875 and 876. Other tests shared the core at about those times. That is the likely cause, and is not proved.

| Slot | 83 | 263 | 504 | 805 | 1,045 | 1,225 | 1,346 |
|---|---|---|---|---|---|---|---|
| One relay's live heap, MB | 42 | 50 | 52 | 56 | 59 | 63 | 60 |
| Resident, MB | 116 | 138 | 146 | 163 | 173 | 172 | 172 |

Goroutines and open files were flat. From slot 444 on, the heap's growth was mostly in payloads' buffers and the book of verdicts. Both have bounds, which this light traffic had probably not reached. It should be run again on a quiet core, for longer.
