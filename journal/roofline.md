# The roofline of a bid

## The problem

Bid-to-everywhere had one yardstick: the links, which take 98 to 150 ms by entry region. That says nothing of a 3 MB whole
body on a 500 Mbit/s interface, or of 21 new blobs. So nobody could say whether a miss was the relay's fault or the hardware's.

## The model

`internal/lab/roofline` gives each best-so-far bid the hardware to itself. Every stage overlaps every other that does not
need its result.

```
received   = bytes uploaded / interface
valid      = max(received + simulation, signature, hashing / cores, proofs / the region's voting cores)
synced[h]  = received + link(entry, h) + sync
known[r]   = max(the majority-th smallest of synced[h] + link(h, r), valid + link(entry, r))
saved      = known[entry]
visible    = the largest known[r]
everywhere = the earliest visible of this bid or of any better one
```

A bid that is sent to several regions at once takes the nearest of them for each link. With no bytes, `visible` is the
link floor plus one sync, and a test holds it to that for all five regions.

| Cost | Value | Source, on a shared 32-core AMD EPYC |
|---|---|---|
| A signature | 0.85 ms | `BenchmarkSteps/VerifyTrace` |
| New transactions | 6 ms of CPU a megabyte | `BenchmarkValidate/1.5MB/new`: 8.5 ms on one core. The table below was made with 12, but the upload takes longer than either |
| A new blob | 14 ms of CPU | `BenchmarkValidate/250KB+9blobs/new`: 64 ms on two cores, with the verifier of 3e12890. c-kzg takes 18, and the bound uses the better |
| A sync | 1 ms, and 1 ms a megabyte | Rounded up from `fdatasync` on a preallocated file: medians of 0.11 ms for 4 KB and 0.63 ms for 1.5 MB, and p90s of 0.4 and 1.7 |

## Choices

| Option | Why not |
|---|---|
| One figure for each case, from a typical bid | The p99 is set by the rare bid: the first of a slot, one from Tokyo, or a whole body |
| Count each bid's own path only | It is no bound. In the worst case a bid from Tokyo is overtaken within a millisecond by one from a nearer region |
| Model the queues at each interface | That needs a policy for which bids to drop, and so bounds one design and not the hardware |
| Check all proofs on the entry relay | Relays already share them among a region's voters, so a measurement could beat the bound |

## What it says

These are the relays of 3e12890 in a devnet with `network.interface_mbit = 500`, on a machine that others were using. Times are in ms.

| Case | Slots | Roofline p50 / p99 | Measured p50 / p99 | Target p99 |
|---|---|---|---|---|
| Headline | 6 | 110 / 155 | 210 / 265 | 200 |
| Worst | 4 | 117 / 137 | 408 / 526 | 320 |
| `mixed` | 7 | 104 / 151 | 176 / 430 | 280 |
| Headline, with a simulator of 100 ms | 4 | 184 / 196 | 304 / 385 | 240 |

I expected the worst case to have the highest roofline. It has the lowest p99, because a better bid from a nearer region
always follows at once. All of that case's cost is contention, which the model leaves out.

A simulator of 100 ms raises the roofline by 41 ms at p99 and by 74 ms at the median. Only Tokyo's copy is slow enough to hide
much of it. A relay that is at the roofline both with and without a simulator would just miss the target of 40 ms more.

## Where it is wrong

- It counts bytes as present once any earlier best bid had them, even one a millisecond earlier. A slot's second bid thus gets
  a roofline that assumes the first one's blobs have been checked.
- It counts a blob as new although an outbid bid may have sent it ahead. A single bid can beat its roofline that way.
- It ignores jitter, loss and parity. Jitter alone adds 1 ms on average to each of two links.
