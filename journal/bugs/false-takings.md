# Wrong takings (fixed)

**Found by** a tester (a model), on five running relays around mock beacon nodes.

## A block passed for a sale by its slot and value

The relays sold a block for 0.4 ETH. Its proposer then made the chain take another, which somebody with the builder's key had signed at 0.4 ETH and which paid a stranger.
The takings rose by 0.4 ETH, and `stake_strayed` stayed silent. At 0.399 ETH both were right.

The rule existed only because the scripted chain shows a sold block under the hash that builders have signed ahead on. A sale now needs its row's hash, and its value where the row is sure of one.

| How a devnet's relays find the row | Verdict |
|---|---|
| The scripted chain shows the true hash | The next bids name the scripted hash, so each would seem to leave the payload out |
| It shows the true hash once a block has a child | Relays keep blocks by root, and a reorg makes such a block the head again |
| It adds `devnet_stands_for` to the bid | Chosen. The product still knows of the devnet, but no real node sends that field, so no real block is misjudged |

## A change of key dropped the last sales

Five sales of 0.02 ETH, a new builder by roster, and one more sale left takings of 0.02 ETH, and not 0.12. The book settles two to three epochs late, and an audit counted only the present builder's blocks.
Now a delivered block that has a row counts, whichever builder signed it.

**Left.** An audit reads no further back than the new builder's deposit, so a change within about three epochs of that can still drop sales from before it. A payload that the old builder misses in its last slot does not stop the new one's stake.

**Tests.** `TestABlockIsASaleOnlyWithTheHashAndValueThatWereSold` and `TestAChangeOfBuilderKeepsTheTakingsOfTheLast`.

## A wiped relay gave too low a figure

It audits each auction once, and may do so before its book and rows are refilled. For up to a slot it then said that blocks had paid 0 ETH, or too little.
An audit now notes whether it skipped blocks, or met a delivered one with no row and no quorum's verdict. If so, or if the book has since passed its sum, `status` gives the takings as a floor, and the metric is left out.
In one run of three the wiped relay did that for one slot, and no other relay did in any. Auditing again after the refill would only shorten that, and was not built.

**Test.** `TestTakingsThatMayBeTooLowAreCalledPartial`.

## Taking out `devnet_stands_for`

It is still there. Builders in a scripted run sign ahead, on a hash that the script names, so a sold block must have that hash for the next auction and its own for its row. These were judged by reading.

| Way | Why not |
|---|---|
| Show the true hash, and have relays ask whether a bid builds on the block before it | Three checks compare a head's hash with its auction's parent, to catch a node that announces a wrong one. They would be weakened for the devnet's sake |
| Have the chain go on from the sold hash, as `executed` does | The right cure. But builders must then sign after each sale, which changes every staked workload. That chain also has no reorgs, and a load on another machine cannot know its sales |
| Show such a sale with no value | No scripted run would check the takings |
