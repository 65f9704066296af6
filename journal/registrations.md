# Holding a million registrations

## Problem

A relay has 512 MB, most of it meant for payloads, and must hold 1,000,000 registrations. Validators resend them every
epoch. The targets are 10,000 new ones in 2 s on 8 cores and 10,000 unchanged in 50 ms, durable in a majority of regions.

All figures come from a shared 32-core AMD EPYC machine whose load average was 25 to 80, so they are noisy. Times are
from `internal/records/registry/bench_test.go` with `GOMAXPROCS=8`: six relays in one process, real disks, no link delay.
Memory is the process's resident size in a throwaway test, which started at 25 MB.

## Where they live

| Option | Memory for a million | 10,000 unchanged |
|---|---|---|
| A Go map of the 180-byte records | 348 MB, 403 MB at the peak | not timed |
| Pebble alone, reading each entry to compare it (`read from disk`) | not measured apart | 115 ms |
| **Pebble, and a fixed 16 MiB set of fingerprints** | 76 MB at the peak | 2.6 ms |

The map does not fit, and it would have to be loaded at each start. Reading from Pebble misses the target, and it is
also wrong: a record on this relay's disk may be one whose replication failed, so a retry would get a 200 that nothing
backs. The set holds only records that a majority has confirmed. It kept 99.3% of a million. The database took 251 MB
of disk and opened in 85 ms.

The price is that the set starts empty. The first resend at a relay skips the signatures but is replicated again, and
takes 312 ms. That misses the 50 ms target, once for each batch after a restart.

## Signatures

| Option | 1,000 on one core |
|---|---|
| One by one | 1,136 ms |
| **Batches of 64 with random weights** | 686 ms |

One by one, 10,000 would need 1.9 s of all six cores that we allow, with nothing left for saving them. Batched, the whole
call took 1.48 to 1.78 s and kept 4.9 to 5.8 cores busy, peers included. Each 2,048 are saved while the next are checked.

The first version called blst's `MultipleAggregateVerify` (commit 5befa4c), which starts a goroutine for nearly every core
itself, so our limit on verifiers limited nothing. It was no faster (1.75 s). Each batch now runs on one core.

Skipping an entry that changes only its timestamp would save most of this work when a client signs afresh each epoch.
We do not: a relay that missed a change from A to B would drop the change back to A, and B would win everywhere.
`TestChangedAndChangedBackEndsOnTheNewest` holds that case.

## Catching up

Relays compare XOR digests of 4,096 buckets with one peer at a time, so the cost is 8 bytes a round when they agree,
whatever the size of the network. A log of changes for each peer was not built: it needs a cursor per pair of relays, and
a second mechanism for a wiped one.

| Order of buckets in a refill | A million records |
|---|---|
| Random | 21.5 s (one run) |
| **Key order from a random start** | 14.9 s (two runs) |

Either is far too slow for the next slot, so `Prefetch` asks a majority of regions for just the upcoming proposers.

## Not measured

Any of this over links with real delay. The effect on a burst is in [peer.md](peer.md).
