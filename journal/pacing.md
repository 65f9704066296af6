# Pacing launches

## The problem

In a rising auction every bid beats the last, so screening and parking suppress nothing. Something must choose a few dozen
of 5,000 bids for upload, and the last one must be among them, soon.

## Who goes next

The first plan had every relay launch its own best bid, and back off on hearing of a launch in its region. On paper
that has two faults, so it was not built:

- When the back-off ends, all eight relays ask for a payload at once, since none may hold the others back until its bid is
  valid. That is eight uploads and validations for one launch.
- With random back-off the first to fire wins, not the best. The slot's final winner would wait about 2.7 rounds (the
  harmonic number of 8) behind lower bids.

Broadcasting each relay's best value inside the region fixes both, but costs the square of the region's size. So one voter,
the **gate**, collects the values and hands out turns. It is a leader for speed only: any voter will do, two at once cost
bandwidth, and a relay that hears nothing from its gate for 250 ms takes its own turns.

A value is only a claim until its payload is valid. So a stranger, or a sender whose upload failed in the last five minutes,
does not compete at the gate. It gets side turns in rotation, and competes once a bid is validated. A listed builder that
stalls wastes one turn, once.

## How fast: the collapse

The first gate was open loop: a turn every 20 ms, or longer by the launch's new bytes at a configured rate. It passed the
headline case. On `kestrel-worst`, with 500 Mbit/s machines, it collapsed and did not recover between slots.

Every way of tolerating a fault had become a way of adding load:

- a late launch was retried, to all five regions;
- a lead whose second holder was slow recruited a third;
- a bid that had waited 400 ms presumed the gate dead and went round it, at all 40 relays;
- side turns launched without the gate.

I had guessed that a configured byte rate would be enough. It cannot be: a relay is gate of one lane and holder for two
others, the cores and the disk are bottlenecks too, and an operator will leave the default.

Now the gate measures how much later than the links explain each launch is stored, and spaces turns by half of that (the
median of the last three, or the age of the second-oldest overdue launch). By Little's law that keeps two launches in the
pipeline, whatever its slowest stage. Every launch goes through the gate. A gate proves that it is alive, so waiting is no
longer taken for death. A launch that a better one has overtaken is not retried. That was not enough
[when every disk is slow](slow-disks.md).

`kestrel-worst` on 40 separate 2-core machines, one run of two or three slots each:

| Gate | `bulk_mbit` | Everywhere p50 / p99, ms | Best bids that never got there | Saved | Between regions, MB a slot |
|---|---|---|---|---|---|
| Open loop (64315a5) | 450 | 1,805 / over 12,000 | 199 | 113 in 3 slots | 8,538 |
| Closed loop (8c752ae) | 900 | 400 / 514 | 0 | 885 in 3 slots | 1,021 |
| Closed loop | 2,000 (default) | 355 / 463 | 0 | 665 in 2 slots | 875 |

A second wrong guess: I set `bulk_mbit` just under the machines' 500 Mbit/s. Setting it four times too high did better,
probably because the links' buffers take a payload faster than the pacer would release it, and the gate now bounds the queue.

## The least interval

A shorter interval should mean a fresher winner, since the best bid waits half of it on average. It does not: the extra
launches queue behind each other for as long as they saved. `kestrel` on the same machines, one run of four slots each,
with one seed:

| Holders a region | Turn | Everywhere p50 / p99, ms | getHeader p99, ms | MB a slot | Gossip packets/s | Value served | One winner |
|---|---|---|---|---|---|---|---|
| Two | 10 ms | 200 / 285 | 37 | 206 | 2,213 | 100% | 46 of 48 |
| Two | 20 ms | 196 / 269 | 29 | 191 | 1,838 | 100% | 48 of 48 |
| Two | 40 ms | 194 / 275 | 14 | 163 | 1,293 | 100% | 48 of 48 |
| Four | 20 ms | 223 / 302 | 47 | 190 | 1,869 | 99.99% | 47 of 48 |
| Four | 30 ms | 204 / 286 | 31 | 179 | 1,503 | 100% | 48 of 48 |
| Four | **40 ms** | 200 / 280 | 18 | 168 | 1,326 | 100% | 48 of 48 |

Five regions take turns independently, so in a rising auction some region launches every 8 ms or so. On faster interfaces
than these a shorter interval may well win; that is unmeasured.
