# C5: a reorg or a withheld payload in a gap of the streams was not seen

**Found by** the simulator (seed 1000000022001), and then a tester of the chain's leads (a model).

**How it showed.** Every stream broke for 300 ms, the head changed branch, and the nodes then denied all headers but the head's. Every relay served the old parent. In
Gloas they did the same after a payload was found withheld while all were down for 120 ms, and `tollgate check` passed that run.

**Cause.** The wait for a parent to be placed ended when the node denied a header, and a parent that nobody had proved gone was served. The check excused a restarted
relay up to and including its first header.

**Fix.** After a gap a parent stays unplaced until the node gives the headers. A relay that was not listening does not vouch for a Gloas payload, and [someone must
vouch](c2-minority-parent.md). The check judges every served header, whatever has restarted.

**Tests.** `TestAParentStaysUnplacedAfterAGapThoughTheNodeDeniesItsBlocks`, `TestNothingIsServedOnAParentThatADeepReorgTookWhileNobodyListened` (the seed's story),
`TestNothingIsServedOnAPayloadThatWasWithheldWhileEveryRelayWasDown`, and a row in the check's table of broken histories.

**Failed attempts.** None.

**Cost.** In Gloas, if every relay restarts or loses its stream during an auction on the head's payload, that auction serves no header unless a node announces it again.
The simulator's `available` rule now allows a refusal when no node in reach can vouch: 5 of 1,600 seeds needed that.

Gaps in turn cost the auction too. [R3](r3-restart-loses-gloas-auction.md) removed both costs.

**An ancestor's root.** In seed 1000000009016 the only announcement that any relay heard gave an ancestor's root, which outlived the true parent. A relay reads that block for its gas limit, and
stops vouching if it holds another hash (`TestARootThatHoldsAnotherParentHashVouchesForNothing`). That left nodes that deny the body. Before Gloas, a root from before the last slot now vouches only once its body
has shown the parent hash. A node's own announcement counts without that, until the node drops a later block. `TestAnAuctionThatOnlyEverNamedAnAncestorGoesWithItsParent` has a mutant, and
`TestAnOlderRootVouchesOnlyForTheParentHashThatItHolds` covers the look-up. The seed passes. That mutant replaces the one for the narrower rule about a rival root, which the simulator no longer needs and `TestAWrongRootDoesNotOutliveAReorg` covers.

Seed 1000007004481, at 687763b, was served on such a root all the same. A relay that had restarted knew the ancestor only as its head's parent, and its node denied the header. So the block was not known to be from before Gloas, and the rule passed it over.
The head's header now shows that. `TestAnAncestorWhoseHeaderIsDeniedKeepsNoParentOnSale` failed without this.

A first version went by events alone, and doubted such a root after any drop. It missed the seed, and refused wrongly in 3 of 1,500 dense seeds.
The cost is one look-up's wait for a parent that only peers announced, after a missed slot or a late head. If no node gives that body, it is refused.

**A refusal that the rule on ancestors caused.** Seed 1000008006660 failed `available` at 61991b887. An auction opened on the head's parent while every node denied its blocks, and a reorg came and went.
The relays had read that block for the slot before, but kept what it showed for that auction alone. They now keep it by root and hash. `TestABlockThatWasReadForOneSlotNeedsNoReadingForTheNext` failed before that.
