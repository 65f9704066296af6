# Slow voters, and the bytes between regions

## The problem

On [forty rented machines](where-the-time-goes.md#after-the-redesign) `osprey` took about 240 / 400 to 630 ms, though the machines mostly waited. Pairs are bid-to-everywhere at p50 / p99, in ms.
Their logs show that a holder's copies were as late as its host was crowded, and stayed so for a whole run:

| CPU taken by other tenants | Under 5% | 10 to 20% | 23 to 39% | 56% |
|---|---|---|---|---|
| Valid to synced, less the link, at the median | 11 to 23 | 18 to 41 | 31 to 46 | 485 |

A receipt needs the slowest of four. Only a voter whose timers were 8 ms late was passed over, which took about 40%.

## Reproducing it

`simulate kestrel --scenario osprey --fast --tenants` stalls a tenth of the machines for 30 to 65% of the time, and the rest for up to 25%. It gave 242 / 376, where calm machines give 155 / 196.
A relay that is stalled shows a bid late whatever the others do, so it also prints the time until **most** relays show it. Simulated figures are means over six seeds of two slots, unless a row says otherwise.

`experiments/scenarios/osprey-tenants.toml` does the like to running relays, with signals.

## What each change gains

### Grades

Each voter grades how late its timers are, and roles go to the best. Timers were chosen over the lateness of copies for three reasons. They also measure a voter that holds nothing, so one that has recovered needs no trial.
A late copy may be the fault of any of three relays on its way. And every relay gets the same order from gossip, which it needs if a region's bids are to share pieces.

| | Before | With grades |
|---|---|---|
| Simulator: everywhere | 242 / 376 | 222 / 345 |
| Simulator: most relays | 193 / 278 | 177 / 249 |
| The same with the grades' steps 1 ms lower. The simulator's idle timers are never late, and real ones are by 0.9 ms | | 215 / 339, and 172 / 242 |
| Forty machines, against 2e1bacef, with other changes that cut CPU | 226 / 323; 245 / 407 | 207 / 301; 222 / 345 |
| There, the worst holder's valid to synced, at p90 | 222; 191 | 29; 36 |
| There, launches with a far copy over 45 ms late. "Before" has four runs | 187 of 1,556 | 21 of 808 |
| `osprey-tenants` at 9cd0f627, with grades taken out and in. Two pairs on like seeds, on a busy machine | 211 / 296; 234 / 317 | 200 / 292; 210 / 301 |
| The same until most relays show a typical bid | 170; 186 | 155; 158 |
| At c471cd5f, before the transport's change, on another machine. Three alternated pairs on like seeds, means of three slots | 245 / 362; 236 / 324; 235 / 336 | 214 / 312; 238 / 360; 237 / 369 |
| An earlier form, on unlike seeds | 249 / 354; 226 / 331; 234 / 336 | 231 / 606; 240 / 406; 230 / 354 |

**In the last two rows it had the worse p99 in five pairs of six.** That is not explained, and was not run again on that machine.
My guess is the disk that all relays share there: further copies stay on for longer, and the newer build sent 6 to 17% more bytes in the three like pairs. The same build took 206 / 297 for the third seed on the busy machine.
On forty machines the old build's two runs were the more starved, so only part of that gain is this change's. In the second, a voter that lost 45% held nothing. In the old build's runs it held 13 and 46 bids, and one that lost 40% held 121.

A grade changes only between auctions, since a new holder needs every piece again. The old flag survives as the worst grade, which a sudden shortage gives at once.
A voter that takes many of its region's bids loses three grades. It had the worst at first, so three starved voters and one busy one were most of a region, which then chose as if all were alike.
That was found by reading, after a run of forty machines with three starved voters in us-east took 241 / 510. That run had no debug logs, so it is not known to be the cause.
The first form had a step at 1 ms, which put idle relays on both sides of it by chance.

### A pause is no queue

In the old logs, one hiccup of about 100 ms at a holder was followed by far copies to it that took 200 to 350 ms, for the rest of the burst. Its neighbours' copies to it were prompt.
The transport cut a path's rate on one report that was 80 ms late, and a pause at either end makes all of a relay's reports late. A cut lasts for seconds. A queue must now stand for 25 ms.

| `experiments/scenarios/hiccups.toml`, one pair on four cores | Before | After |
|---|---|---|
| Cuts of a path's rate, to as little as 93 Mbit/s | 57 | 2 |
| Everywhere | 202 / 450 | 180 / 386 |
| getHeader's p99, which includes the paused relays | 127 | 189 |

That the same cuts caused the old logs' delays is an inference. Debug logs now show each cut and each repair.

### Disks

A bid of 3 MB waited for 2.2 s in the simulator when its own region's disks and one other's had failed. With no receipt from its own region it took itself for queued, and so waited 700 ms for each MB.
Now a region that cannot hold is replaced by the next as soon as gossip says so, and it takes under 450 ms. On running relays `large-bids-bad-disks.toml` took 507 ms at worst, but 2e1bacef took 548 that time, and not the 1.2 s that had been seen.
A full retry in that case was tried first. It sent two rounds to failing disks within 80 ms.

One failed sync [refuses no bid](bugs/holder-ignores-a-retry.md). In `failed-syncs.toml` every disk of three relays fails eight times for 150 ms. No bid was refused, and the slowest answer took 377 ms.

One stall of a shared disk marked every holder slow for 30 s, and so stopped all further copies. Eight quick syncs in a row now end that.

## What failed

The first rows were run with the lower steps, and with further copies always on. That gave 213 / 343, and 167 / 232 for most relays.

| Design | Everywhere | Most relays | Why |
|---|---|---|---|
| Any four of five holders, of which three forward | 212 / 337 | 168 / 228 | A further region already stands in for a late one. The fifth costs a quarter more disk |
| Only the quickest three forward at home, and two abroad | 213 / 340 | 168 / 237 | Each carries more |
| Two at home, and one abroad | 219 / 336 | 172 / 246 | Likewise |
| Gaps follow the quickest other region, not the third | 217 / 356 | 170 / 247 | More launches, and with half the cores 284 / 558 against 274 / 473 |
| A slow entry relay's bid lets a quick one's go first, for 15 ms. Against 222 / 345 and 177 / 249 | 221 / 346 | 176 / 250 | |
| A relay's lead for standbys includes four times its lag. Against 215 / 339 and 172 / 242 | 222 / 354 | 176 / 244 | |
| All of the entry region's voters forward. Three seeds with a third of the cores, against 259 / 493 | 249 / 524 | | More machines on each bid's path |

**Further copies are what hides a straggler,** and a straggler is what stops them: a region counts as crowded by its slowest receipt. In the simulator that cost 5 / 11 for most relays.
Replayed on six runs of forty machines, the rule stopped them for 57 to 87% of launches with a limit of 12 ms, and for 0 to 69% with 25. Going by the quickest other region gave 0 to 35% and 0 to 19%.
The limit is [now 25](sooner-dates.md). Going by the quickest was not kept, since on 20 small machines it slowed `kestrel`'s p99 on five seeds of six, from 256 to 291 on average.

Quicker hedges and a receipt that any holder can assemble were not built. A hedge goes to a voter that has none of the slot's pieces, so it is slower than a fifth holder, which gained nothing. The coordinator is now the quickest holder.
A forwarder in the entry region is still on every region's path. Sending its chunk again by another was not built either: on forty machines, every far holder was late for 2 of 808 launches, where it had been 34 of 1,556.

## What a slow machine still costs

It shows each bid late itself, and a builder that bids through it has uploads of 130 to 480 ms in a burst. A launch still waits for a holder that stalls without warning, until another region's receipt comes, and for such a forwarder at home, until holders have asked for its pieces.

## Bytes between regions

One run of `osprey` at 2e1bacef on one machine sent 650 MB a slot. The rows are from counters in its relays, which include their start, so they are rounded.

| What | MB a slot |
|---|---|
| Pieces and manifests, in the steady 8 s: 197 launches | 335 |
| The same in the burst: 42 launches | 140 |
| Their parity and packets' headers | 65 |
| Control: about 150,000 messages of 540 bytes, their packets' headers, and the transport's reports | 110 |
| Refetches, retries, and spreading the winner | Under 2 |

A launch goes to 3.7 other regions, where a majority needs two.

| The simulator's count of pieces, MB a slot | `osprey` | `osprey-pool` |
|---|---|---|
| Transactions | 107 | 42 |
| Plain lists, such as a builder's first | 102 | 51 |
| Deltas' sources, and bundles | 111 | 44 |
| Deltas' steps | 49 | 77 |
| Blobs | 10 | 10 |
| Manifests | 13 | 17 |
| Pieces that had crossed to that region before, for other holders | 57 | 71 |

Only the last row is waste, and [lists hardly compress](access-lists.md). Each way to cut bytes was found to cost time or tolerance, so **none was kept.**

| Simulator | MB | Everywhere | Cost |
|---|---|---|---|
| As built | 455 | 155 / 196 | |
| The same holders for all entry regions | 431 | 155 / 200 | With a pool, 136 / 188 against 134 / 185. With half the cores, 212 / 294 against 203 / 289 |
| No spare until 2 s before the slot, three seeds | 430 | 156 / 196 | An early bid waits for a region's death to be noticed |
| Only a majority until then, three seeds | 384 | 159 / 199 | That, and 3 ms |
| That, with the same holders | 369 | 160 / 203 | |

**300 MB is out of reach at this number of launches.** With two far copies for every launch, the pieces and their parity come to about 290 MB, before any control.
