# One sync for a bid

## The problem

On separate 2-core machines, the step from a region's fourth holder having a bid to having synced it took 5, 11 and 27 ms
at p50, p90 and p99, for 180 to 390 KB of new bytes. The store synced twice in turn, first the pack and then the index,
and three times for a slot's first bid. With 1 s syncs, a lone bid could not be saved in time. A read of recent pieces took
the lock that the writer held through its sync. The new bid path was about to store several times as many bids.

## The roofline

`experiments/sync-cost` writes 256 KiB and syncs it, 400 times for each layout. The machine's own disk has ext4 with no
journal, so the same was run on a journalled ext4 in a loop device, which is closer to what operators have. The load
average was 6 to 11 on 32 cores. CPU is the process's own, without the journal's thread.

| Layout | No journal: p50 / p99, µs | CPU, µs | Journal: p50 / p99, µs | CPU, µs |
|---|---|---|---|---|
| Two files, as before | 571 / 1,100 | 290 | 1,817 / 4,092 | 338 |
| Append | 327 / 554 | 166 | 952 / 1,499 | 207 |
| **Append, direct** | 248 / 425 | 128 | 900 / 1,351 | 157 |
| `fallocate` ahead | 290 / 502 | 155 | 944 / 1,428 | 186 |
| `fallocate` ahead, direct | 219 / 375 | 102 | 869 / 1,518 | 145 |
| Zeros written ahead | 167 / 302 | 82 | 438 / 718 | 128 |
| Zeros written ahead, direct | 150 / 344 | 60 | 408 / 695 | 132 |

The design asked for a preallocated log, and that turned out to buy almost nothing. The first write to an allocated block
still changes the file's extents, so it still commits the journal. Only overwriting avoids that, which means writing zeros
ahead or recycling a ring and copying out of it. Either writes every byte twice, on a disk that already takes over 200 GB a
day, to save 0.1 to 0.5 ms of a 200 ms budget. So the log is appended to. What is made ahead is the empty file, which
saves a slot's first bid the sync of the directory.

## What was built

The packs became the log. Each record now carries its index entry and checksums, so the index is written afterwards without
a sync, and a start replays the ends of the open packs. Bytes are still written once, old packs are read by the same code,
and retention still deletes whole files. The caller that finds no writer does the group's write itself.

Medians of three runs of 500 bids at 200 a second, alternating with the old store, on two cores of an idle machine with no journal:

| Store | 230 KB new: p50 / p90 / p99, ms | CPU, ms | With 8 competing goroutines | 1.5 MB new | CPU, ms |
|---|---|---|---|---|---|
| Two syncs | 1.49 / 1.93 / 3.71 | 1.24 | 1.35 / 1.87 / 3.61 | 4.84 / 10.0 / 19.7 | 3.66 |
| Log, through the page cache | 1.05 / 1.34 / 2.57 | 0.97 | 0.83 / 1.10 / 2.31 | 3.23 / 5.89 / 13.6 | 3.01 |
| Log, direct, one `pwritev2` with `RWF_DSYNC` | 0.87 / 1.13 / 2.26 | 0.78 | 0.75 / 0.99 / 2.18 | 2.74 / 4.54 / 9.52 | 2.39 |
| **Log, direct, write and `fdatasync`** | 0.85 / 1.18 / 2.19 | 0.78 | 0.77 / 1.11 / 2.13 | 2.75 / 4.20 / 12.9 | 2.47 |

The commit "Store a bid with one sync, and write healing and digest sync once" has the `pwritev2` version. The variant
through the page cache is `bypassCache` with its `fcntl` taken out.

The store is still over three times the disk's own 0.25 ms. Back to back, with warm caches, a put takes 0.55 ms on the busy machine. A profile of
that gave about 90 µs to the write and sync, 70 µs to copying 440 scattered pieces into one aligned buffer, 80 µs to looking up and
noting their names, 30 µs to the checksum and 20 µs to checking the root. The rest is waiting for the disk. Those costs go with
the number of pieces, and only larger pieces would lower them much.

## Wrong guesses

- **That the 5 to 27 ms were the store's.** The old store alone takes 1.5 to 3.7 ms on this machine. The rest is probably
  waiting for a core, and this change cannot remove it. It was not measured again on separate machines here.
- **That one system call would beat two**, since a goroutine that comes back from a blocking call may have to queue for a
  core. It measured the same even under competition, and was removed.
- **That an unsynced mark was the cheap way to say that a staged bid is valid.** A first version had it. But a mark can be lost
  to a power cut, or its message to the network, while the bid is acknowledged. So every bid without a verdict had to be kept with
  its attributes and checked again later. A second synced record of one block needs none of that.

## Not built

With the packs as its log, the index could do without Pebble's own. A crash would then lose a whole memtable, and the next start
would read and check a thousand bids or more. So Pebble keeps its log, and it is synced once a second. The price is that about one put
in a thousand starts a new memtable, and waits for the syncs that this takes.
