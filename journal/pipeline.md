# The bid's path as one pipeline

## The problem

At 3e12890 a bid's steps ran one after another: wait up to 40 ms for a turn, upload, validate, simulate, copy to a lead in each
region, copy from the lead to three holders, sync. On 40 separate 2-core machines with 500 Mbit/s, bid-to-everywhere was
218 ms at the median and 290 at p99. I measured that again before changing anything, and got the same step times as last round.

## Two things that I learned before building

**The floor of 98 to 150 ms cannot be had together with one winner.** It lets each relay use whichever three receipts reach it first.
But Tokyo cannot know, at 98 ms, that Europe has its three. For every relay to switch at one moment, all must work from the same three
receipts, and wait until the last of those is everywhere. Copying to more regions does not help, for the same reason.

| Entry region | us-east | us-west | eu-west | eu-north | tokyo |
|---|---|---|---|---|---|
| Links alone | 97.5 | 107.5 | 110 | 110 | 150 |
| With one winner | 122.5 | 140 | 110 | 130 | 150 |

The report's roofline still uses the first row, so it is up to 33 ms too low for a relay that keeps P5.

**The machines are limited by packets, and not by bits.** I rented two sets, and timed plain UDP between two machines of one region:

| Machines | Round trip, ms | 200 KB and a reply, ms | CPU for that at each end, ms |
|---|---|---|---|
| First set, no cap | 0.7 | 1.8 | 0.5 and 1.1 |
| Second set, capped at 500 Mbit/s | 3.4 | 8.3 | 5.7 and 5.0 |

Their traffic goes through a tunnel that runs on the same two cores. On the second set it took as much CPU as the relay did, and
us-east's voters were 80 to 100% busy in the burst, with a further 10 to 20% stolen by their host. A lone 250 KB bid from Tokyo on idle
machines of that kind needs about 9 ms to upload, 2 to check, 8 to reach the far region, 5 to fan out, 2.5 to sync, 2 to
tell the coordinator, 4 to reach the relay and be seen, and the margin. With 150 of links that is over 190, before any wait.

## The design

- **Stripes, cut through.** Pieces leave in 64 KB chunks while the builder is still uploading. Each chunk goes to a different local holder,
  which forwards it to one holder in each far region, and each of those to its neighbours. The entry relay sends one copy, where it sent three,
  and no holder more than 1.25, where a lead sent three. Every hop leaves out what it knows to have been sent.
- **A manifest of short names.** The old one described a payload as runs of an earlier one, and needed that base to have arrived.
  Sixteen bytes a piece cost 32 KB for 2,000 transactions, and removed the base and three special cases around it.
- **Stored while it is simulated.** "Valid" is a fact that merges with the receipts.
- **A window in place of turns.** See [the window](window.md).
- **Blobs ahead.** A neighbour checks each new blob and meanwhile sends it to the holders and to the rest of its region.

### What may be stored before it is valid

| Option | Why not |
|---|---|
| Store beside every check | Before the proofs are checked, one signed trace can come with two payloads. Receipts for the bad one would count for the good one, and a fetch by ID could get either |
| Delete a staged bid when it fails | The same bid may pass at another relay's simulator, whose acknowledgement then rests on the deleted copy. I nearly built this |
| Mark it valid without a sync | A power loss everywhere would leave an acknowledged bid unlisted and unrepaired |
| **Stage only beside the simulator, and write again for the acknowledgement** | Chosen. A staged bid is seen only by a signed block. The second write is a 4 KB record, and uses the retry's own code |

So a simulator delays the acknowledgement as much as it did, and the header less.

## Measurements

`kestrel`, seed 102, three slots a run unless it says four, on the second set of machines. Like runs differ by about 10 ms at p99, so
the middle rows do not tell each other apart. All but the first three had a margin of 10 ms and skipped the check of the builder's signature before signing a header.

| Capped at 500 Mbit/s | p50 / p99, ms |
|---|---|
| 3e12890 | 234 / 314 |
| First version: a 1 MB window, grants 12 ms apart (four slots) | 257 / 431 |
| A 400 KB window, 35 ms apart, and hedges only for a region that is late alone | 204 / 257 |
| 450 KB, 25 ms, and the load sends blobs when it learns of them | 198 / 256 |
| The same, with `entry-sends-each-region` | 200 / 249 |
| The same, with `runs-between-regions` | 205 / 265, and five times the repairs |
| The same, with 128 KB chunks and a narrower TCP window for uploads | 211 / 271 |
| 300 KB, 30 ms | 193 / 259 |
| 400 KB, a wrong hint fixed, and `far-regions-send-less` (one load machine's record is missing) | 195 / 242 |

| No cap | p50 / p99, ms |
|---|---|
| 3e12890 | 194 / 246 |
| 500 KB, 25 ms, a margin of 15 | 192 / 249 |
| The same, with `entry-sends-each-region` and no second check of the signature | 187 / 237 |

[Performance](../docs/performance.md) has the final code's figures.

## What failed, and my wrong guesses

- **My first version was 120 ms worse than the old path.** I took launches to be cheap now, and let each region send one every 12 ms.
  The tunnels queued, receipts came late, every region was hedged with two more, and each new holder needed all nine blobs first.
  It is the same collapse as in [pacing](pacing.md), which I had read.
- **I expected stripes to beat three copies from the entry relay.** For 250 KB they tie, since the saved bytes cost a hop. I kept
  stripes for large payloads, where the entry relay's interface is the limit, and did not add a second way for small ones.
- **Nearly every launch from us-east was tried again, in the old code too.** The retry timer allowed for the receipts, and not for the votes
  that follow them. Each retry sent 70 packets for nothing. Retries fell from 325 in a run to 2.
- **The same bids were slow in every run,** by exactly one round trip and 25 ms. A neighbour that sent a blob on an entry relay's behalf
  told everyone that the entry relay had it too, but that had kept it only in the builder's cache. Refetches fell from about 100 in a run to 9.
- **Skipping the second check of a builder's signature** saves each relay about 2 ms of CPU for every leader. I could not tell the gain from
  noise, and the check is the only thing that a relay verifies before it signs, so it stays.

## Not built

- **Cancelling a beaten transfer.** Later bids name the pieces that an earlier one carried, so cancelling it would cost them a refetch.
  The window keeps the queues short enough that there is little to cancel.
- **Two holders of three voters.** That halves the copies, but each voter then holds two thirds of the bids and not four sevenths, and it is
  the load on one voter that limits. [Last round's figures](payload-path.md) agree.
- **Erasure coding inside a region** is the one thing that would cut that load: six voters with a third each, in place of four with all of it.
  It loses the sharing of pieces between bids, and changes the store and repair. It is the next thing to try.
