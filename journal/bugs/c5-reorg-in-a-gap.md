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

A tester (a model) showed that gaps in turn cost the auction too. That stays: each relay's own node may have left the payload out in its gap, whatever the others' nodes said meanwhile.
`TestAnAuctionOnAGloasPayloadOutlastsAnOutageOfEveryRelay` is expected to fail.

**Still open.** In seed 1000000009016 the only announcement that any relay heard gave an ancestor's root, which outlived the true parent. A relay already reads that block for its gas limit, and now
stops vouching if it holds another hash (`TestARootThatHoldsAnotherParentHashVouchesForNothing`). If the nodes deny the body too, the bid is still served, though no chain could take it. The simulator's
nodes give no bodies, so it still shows this in about one dense seed of 5,000, and `TestAnAuctionThatOnlyEverNamedAnAncestorGoesWithItsParent` is expected to fail.
