# Testing Izar

A tester that wrote none of Izar ran real relays, with a proxy before each beacon node. It recorded the leaf and message of every bid and envelope, and a checker of its own compared them. No leaf signed twice, and no slot had two envelopes.

| Tried | Seen |
|---|---|
| Every voter restored from a copy, twice, and then three of five wiped | Selling resumes three slots later, after `recover --lost-disks`. The slot of the fault gets no envelope, as with BLS |
| Every relay killed at the fork, which shortened slots, and twice more after a sale | The envelope came 860 ms after the block |
| Every relay restarted, and all clocks then put back 8 s, after a missed block, with nodes that report no distance | That slot's block was not delivered, as [wrong clocks](../docs/promises.md#when-most-clocks-are-wrong) allow |
| Three seats moved | Every slot sold, but see below |
| Two clones of a voter on its machine, one with its folder | They never became ready, and signed nothing |
| The network founded again in mid-slot with the same key | Three slots had no bid |
| Proposers that sign twice, or sign invalid blocks | An equivocated block's envelope was taken only with the votes. Invalid blocks got none |

## Found

**A wrong key counted toward the quorum that backs a bid.** A relay whose post-quantum key was not the chain's refused to bid, yet told its peers that it could sign envelopes.
With three such voters of five, the other two sold. When they died, the block got no envelope and the stake paid. Such a relay now counts as having no key, and the same run sells nothing once the third has restarted.

**Staked bids get 503 while seats move. This was fixed later, as [K23](bugs/k23-staked-bids-as-seats-move.md).** With two of five regions' only voters dead, five to eight bids were refused as the change was agreed, with "too few regions answered to know whether the stake has stopped".
That failed P1's rule on timely bids in two runs of two in Izar. v0.6.1 refuses them too, in Gloas. A look-up of the stake's book fails at once while voters are under different rosters.
Trying again for a second still left one and three refusals, up to 2 s after the change, so that is not the whole cause and was not kept.

**A restart lifts the devnet's `clock_offset`,** and by the code also `slow_disk` and `failing_disk`. The history still has the fault in force, so the checker excuses more than it should. This is open.

**The test of a full block got `too_late`** when its cores were starved, and does so again with a seventh of a core. Its block is late 833 ms into the slot, and the test only began to make it at the slot's start, which takes 60 ms unstarved.
It now makes the block as soon as a bid is heard, up to 400 ms sooner. That widens the margin, but it still fails with a seventh of a core.

A relay that is stopped for good leaves two empty files of leaves in `/dev/shm`, beside its checkpoint. The devnet removes its own.

## Not tried

Clones that peers can reach, late blocks with uneven stakes, a key that runs out, and type `0x06` beyond its end-to-end test.
