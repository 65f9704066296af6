# Thousands of builders that replace their bids

**The problem.** A parent took 128 lanes, whatever their values, so the first builders shut out better ones. Each pull named every lane, each vote wrote them all to the checkpoint, and each tick and offer walked them.
With 3,000 builders on five relays and four busy cores, 904 of 3,450 bids got `overloaded`, 1,341 got `unavailable`, and 98 of 283 headers were refused.

Keeping only the best lanes cannot work. A builder is told that its earlier bids are gone, and one of those may still wait at another relay. So a quorum must remember one sequence for every builder, however poor its offer.
What can follow the contenders is the work.

## The design

| Cost | Choice | What lost |
|---|---|---|
| Walking lanes | A lane with only cuts rests in a table that is read by builder alone | Dropping it. Its bid could come back |
| Gossip of cuts | Each round is a numbered batch, and a pull names runs of numbers for each origin | One number for each origin: a round that was given up leaves a gap for good. Digests of buckets: at 4,000 cuts a second most buckets always differ. A cursor for each peer: each cut would reach a voter 34 times |
| Gossip of stored bids | A reply has the lanes that have changed since its sender's last, but for those that the pull names as new | Naming only the best. A stale lane further down may come to win, at a relay that counts itself fresh |
| Checkpoints | A vote appends what has changed. A whole one follows once four times its size has been appended | Leaving poor lanes out, which forgets votes |
| Signatures | A stream's turn also checks the best seven that wait, as one batch. A wait of 2 s ends in `overloaded` | No check for an offer that lowers nothing. A gateway's key could then spend its builder's sequences |
| A relay that is far behind | It gets one large reply in 300 ms | A reply to each pull |

None of the losers was built. Holders could also refuse a bid that they know to be cut, so that only the cuts of stored bids need gossip. That would tie P7 to how receipts are counted.

## What each change gained

These are single runs on five relays, which shared four cores of a busy host with the load.

| Traffic | Build | Refused bids | Refused headers | Best bid everywhere, p99 | MB between regions, a voter and slot |
|---|---|---|---|---|---|
| 1,150 bids a slot | Before | 2,248 of 3,450 | 98 of 283 | | 66 |
| | Resting lanes, batches and checkpoints | 0 | 0 | 412 ms | 57 |
| `replacing-crowd`, 4,000 a slot | And the cursor, and waiting offers in order (void) | 2,008 of 12,000 unanswered | 1 of 275 | 606 ms | 23 |
| | And batched signatures | 57 | 0 | 335 ms | 44 |

In the third row signatures took 44% of a relay's CPU, and summing up the list of builders for its status took 9%. That sum is now kept.

The last build broke nothing on three new seeds of `replacing-crowd`, and refused no header. Of 12,000 bids, 0, 28 and 165 got `overloaded`, probably for want of a check in 2 s.
A best bid was everywhere in 317, 354 and 424 ms at p99, and a lowered one gone in 236, 195 and 297.

With random faults, seed 9142 broke nothing through a freeze, a kill, a partition and a wipe. Seed 9143 broke P1 and P5, in a slot with a rollback, a one-way cut and a starved relay: 655 bids and 56 headers were refused.
We blamed the replies to the two relays that were behind, which had every lane for each pull. With one in 300 ms, 55 bids were refused in that slot and 5 headers in the run.
That run still broke P5's 200 ms, and so did the same seed with firm bids, in which 34 headers were refused. Other work shared the cores in both. P7 held in all.

On 40 relays and 32 cores, with 4,000 bids a second in the burst, seed 9123 sold seven slots of seven, refused no bid or header, and broke nothing. A best bid was everywhere in 175 and 356 ms, and a lowered one gone in 143 and 182.
That build had the older successor, below. Seed 9121, on an earlier build, sold neither of its two slots: a relay was ready 7 s late, and the load fell 4 s behind.
A profile of 15 relays showed each merging the 3,000 founding listings from its peers, which is the likely cause. It was not confirmed.

## 40,000 bids a second

`osprey` at that rate on 40 relays broke nothing and refused no header. Bids in the burst were everywhere in 186 and 244 ms. The load sent a slot's first bids up to 4.5 s late, so the p99 of the whole run means nothing.
With three replacing builders on five relays and four cores nothing broke either, but that run was void.

## A lowered bid gone in 200 ms

**That is missed in `replacing-osprey`.** Nearly every best bid there is lowered within a few milliseconds. It is gone when a newer one is visible, which is bid-to-everywhere and a gap between launches.
To go sooner it must often never be shown. So this figure follows the bid's path, and the rules below only trade one for the other.

Each cell is the p99 in ms for gone, and for everywhere, in eight slots on 15 simulated fast relays.

| Rule | Seed 5 | Seed 6 | Seed 7 |
|---|---|---|---|
| Today's | 242, 247 and 239, 249 | 234, 245 | 242, 250 |
| It also makes way for an older bid that stands | 223, 284 | | |
| That, 25 ms later | | 229, 251 | 220, 254 |
| That, 50 ms later | 228, 250 | 234, 247 | 228, 247 |
| That, and for a bid up to 2% below its builder's offer | 228, 250 | | |

Cutting after 60 ms and not 150 gave 233 against 214, in two slots. On 40 running relays the fourth rule gave 255, 258 and 268, 278, against today's 238, 245 and 285, 282. It is in `experiments/older-successor`.

Against v0.6.1, in three alternated runs on 32 cores, the first build with these changes was no faster, and a lowered bid took about 20 ms longer. Much else had changed between the two.

| p50 and p99, ms | Everywhere | Gone |
|---|---|---|
| v0.6.1 | 256, 366; 221, 286; 224, 314 | 196, 292; 181, 281; 173, 297 |
| c26767aa | 247, 327; 221, 335; 234, 353 | 208, 316; 174, 308; 181, 318 |

The simulator shows no such loss: 244 and 251 before these changes, in six slots of seed 5.

## Limits

A pull has about 13 bytes for each relay that has issued cuts on a parent. If builders replaced bids at each of 1,000 relays, pulls would go as bulk.
A reply to a relay that is far behind still has whole headers, which is what is left of [Y3](bugs/y3-large-gossip.md).

Of 400 fresh seeds with replaceable bids, 500000000196 broke `P7-stands` at 98191e9c, as it does at 2e1bacef, before these changes. [A cleared builder's bid stayed passed over](bugs/p7-cleared-late.md).
