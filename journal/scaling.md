# Scaling: more bids, more relays

## More bids

`kestrel` with 3,000 builders on 40 separate 2-core machines, one run of two to four slots each. The number of whole-body
bids was held at the headline's 100 a burst, since 2% of 100,000 a second is more than the load's machines could send.

| Bids/s | Commit | Everywhere p50 / p99, ms | getHeader p99, ms | Headers refused | Bids `unavailable` | Launches a slot |
|---|---|---|---|---|---|---|
| 30,000 | de3e679 | 209 / 278 | 28 | 0 | 0 | 197 |
| 100,000 | de3e679 | 230 / 305 | 44 | 0 | 0 | 214 |
| 300,000 | de3e679 | 813 / 1,110 | refused | 11 of 882 | 24,621 | 157 |
| 300,000 | 85dd993 | 369 / 622 | 330 | 0 of 882 | 0 | 150 |

Launches, gossip and bytes do not grow with the rate, as designed. What broke at 300,000 was one relay's lock. A big builder
put some 23,000 bids a second into each of its relays, and:

- each offer scanned the queue for the best bid whose builder was not uploading, which is the whole queue while the big one is;
- gossip and header requests waited for the lock behind thousands of offers, so the relay went stale and refused everything;
- a builder at its allowance had its newest bid refused, and once that was the slot's best.

I found the first two by reading, and fixed all three at once, so I cannot say what each gave. Offers now share a scan each
millisecond and queue among themselves for the lock, and a full allowance drops the builder's lowest bid.

That run still breaks P5's 200 ms, in 15 of 882 requests, and 13,330 bids were refused as `overloaded`. The profile is flat,
with a goroutine per bid as its largest part, so **the next bottleneck is probably that goroutine**: a stream could hand the
node its bids in batches, and take the answers the same way.

## More relays

These were decided before any measurement, since each would have grown with the roster:

| The starting design | Here | Why |
|---|---|---|
| Each relay pulls from one voter in every region | Followers pull inside their region, from a tree: eight below a voter, three below a follower | At 1,000 relays each voter would have had 143 pullers |
| Any relay holds payloads, and a search asks every relay | Only voters hold | A search asks 35 relays at any size |
| Relays hear each other's launches and back off | One gate gives turns | Otherwise a region of 200 has 40,000 conversations |

The [simulator](simulator.md) shows no growth in bid-to-everywhere from 40 to 1,000 relays. Two things do grow, both at voters:
pushes to their eight followers, and the wants that 200 relays send to one gate.

As processes on one shared 32-core machine (d1dc378, two slots, one core each, no blobs):

| Relays | Everywhere p50 / p99, ms | Voter: packets/s, CPU a slot | Follower: packets/s, CPU a slot |
|---|---|---|---|
| 200 | 211 / 289 | 1,506, 855 ms | 106, 176 ms |
| 1,000 | Never became ready, at a load average of 430 | | |

At 1,000 the machine was out of CPU before any bid: even the beacon node's first reply timed out. But the failure had a
feedback in it. A follower with no fresh source tripled its pulls, which is the worst moment to. After a second it now
searches at a quarter of that rate (706122e). That cost small networks their availability, so the rate now
[depends on the size of the region](faults-found.md).

On 160 separate 2-core machines, six or seven relays each (11a3b30; 200 machines were not to be had), one run of three slots:

| Relays | Everywhere p50 / p99, ms | Voter: packets/s, CPU a slot | Follower: packets/s, CPU a slot, peak memory |
|---|---|---|---|
| 40 | 246 / 361 | 1,447, 1,742 ms | 689, 801 ms, 167 MB |
| 1,000, the third slot only | 368 / 448 | 2,867, 2,982 ms | 165, 414 ms, 103 MB |

The relays were started 19 s before genesis and took 40 s to find a quorum, so the first two auctions were forfeited, and
the checker counted five violations of availability. The voter whose log I read heard from no other for over 30 s. I suspect
965 followers retrying handshakes with all 35 voters while every core was loading the KZG set-up, but had no time to confirm
it. That start is the next thing to fix at this size. Costs in the second row cover all three slots.

I then guessed that the start was the only trouble, and ran it again (13a5d93) with 52 s before genesis. It was worse. The
same voter found its peers in 11 s, but the first auction was still refused, bid-to-everywhere had a median of 6 s over the
three slots, and 4 of 10 payloads took over a second, up to 2.7 s. There were seven violations, all of time or availability.
The cause is not known. Followers had more traffic than in the first run (245 packets a second against 165), which would fit
stale followers searching for a source and loading the voters further.

## Slower and narrower links

`kestrel` on the 40 machines at de3e679, three slots each. No promise was broken.

| Links | Everywhere p50 / p99, ms | One winner with one date | Headers refused | Slowest payload, ms |
|---|---|---|---|---|
| Twice as slow: 80 to 360 ms | 333 / 411 | 9 of 12 | 0 | 699 |
| 50 Mbit/s between each two regions | 292 / 497 | 12 of 12 | 0 | 579 |

On slow links agreement goes first, as it should: a relay whose freshness is 300 ms old must serve a bid 95 ms after
merging it, which can be before its reveal time. That is the deadline keeping P2.
