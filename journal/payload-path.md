# A payload's path

Unless a row says otherwise: commit 8c752ae and its [patches](../experiments/protocol-variants), `kestrel` on 40 separate
2-core machines with 500 Mbit/s interfaces, one run of four slots, the same seed. The p99 varies by about 20 ms between
like runs, so read the median and the bytes.

| | Everywhere p50 / p99, ms | Answered p99, ms | Between regions, MB a slot |
|---|---|---|---|
| **Lanes; nearest three regions; receipts straight to voters** | 196 / 269 | 209 | 191 |
| Receipts through the entry relay | 241 / 318 | 255 | 233 |
| Copies to all five regions | 199 / 278 | 206 | 294 |
| Holders drawn for each bid | 203 / 273 | 219 | 382 |
| One set of holders for the slot | 223 / 351 | 292 | 171 |

## Receipts

Straight to the voters wins by 45 ms, close to what the link times predict. I expected the detour to save packets. It did
not (2,028 a second against 1,838): the entry relay must then send each voter the whole header again.

## How many regions

Only the nearest three regions' receipts decide when a bid is revealed, so the other two copies buy no speed, and cost
100 MB a slot. They are sent when a receipt is late, or when a saved bid is still on top after 200 ms.

## Which holders

Sending only new pieces needs the sender to know what the receiver has. Forty entry relays cannot know, and each would send
every blob again. So a region's launches all pass through one gate, to fixed leads, and memory per peer is enough.

One set of holders for all regions' launches sends the fewest bytes, but those relays' interfaces saturate. Random holders
double the bytes. A lane for each entry region is between the two, and fastest.

## How many holders: two was wrong

At first a region had two holders. An independent check on real processes killed two regions and three of
seven voters in each of the others, just as a header was served. That leaves a quorum, and the network is meant to ride it
out. In 3 of 30 slots no relay could deliver, because both holders in the one remaining holding region were among the dead.
With kills in place of freezes, 11 of 113 saved bids could not be read from a live quorum.

The simulator had passed, because its condition for P4 was copied from the first plan's reasoning: "each region has lost at most
one voter". The promise has no such condition.

Adding copies after the receipt would have cost no time, but leaves a window. So a region's receipt now needs most of its
voters. A bid's holders are then a quorum, and meet every other quorum. It also removed three special cases: sparing the
entry relay, proving that a bid is absent, and deciding which roster changes keep a copy.

| Holders of seven (f8bc132) | Turn | Everywhere p50 / p99, ms | Answered p99, ms |
|---|---|---|---|
| Two | 20 ms | 196 / 269 | 209 |
| Four | 20 ms | 223 / 302 | 245 |
| **Four** | **40 ms** | 200 / 280 | 216 |
| Two of three voters | 30 ms | 203 / 274 | 220 |

It doubles the disk used and the traffic inside a region. In the worst case, the median went from 355 ms to 441 ms (with a 30 ms turn).
