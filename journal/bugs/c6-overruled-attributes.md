# C6: bids were acknowledged on attributes that no relay would serve

**Found by** a review of the brief against a run (a model).

**How it showed.** One node of three announced a wrong `prev_randao`, and builders followed it. Their bids got 200, and every relay served lower ones for that slot and
parent.

**Cause.** A bid was saved in any auction that some feed had opened, while only a quorum's attributes are served.

**First fix.** A validated bid is refused if a quorum announces other attributes: with `unavailable` in its auction's first second, and then with `wrong_attributes`. The relay checks again as it is about to acknowledge, a round trip to a quorum later, and then answers `unavailable`, since the bid is stored.
A bid that was acknowledged before its relay had heard the quorum, or after a reorg that only a minority followed, was still passed over afterwards.

**Second fix.** A vote is for the auction's whole name. A voter waits for its own node to announce the attributes, so one wrong node gets no bid acknowledged.
If most nodes are down or silent it votes all the same, and says so in its tip. No relay then serves a lower bid on other attributes. This joins the two attempts below, each where the other failed.

**Tests.** `TestNoBidIsSavedOnAttributesThatAQuorumContradicts`, `TestNoBidIsAcknowledgedIfAQuorumAnnouncesOtherAttributesWhileItIsStored`, which failed before the second check, and a rule of the simulator. `TestNoBidIsAcknowledgedOnAttributesThatSlowerNodesGoOnToContradict` and `TestNoLowerBidIsServedThanOneThatWasSavedWhileMostNodesWereSilent` each catch a mutant of the second fix.

**Failed attempts.** Refusing also while a feed doubts the quorum's attributes cost the first bids after every true reorg between two roots.

Two ways to close the rest were built under the simulator, and taken out.

- Saving only on attributes that a quorum announces refused every auction's first bids, and all bids while most nodes were down. 180 of the fixed seeds failed, and most stories.
  Holding the bids would mend only the first of those, and a hold that ends leaves the bug to nodes that are later still.
- Refusing headers while a higher bid stands on other attributes ended the bug, and the fixed seeds passed. But one region's wrong nodes then cost the whole network the slot, for the sake of a block that
  no chain would take. `TestOneRegionsWrongBeaconRootWinsNothing` and `TestRestartsLeaveAWrongNodeInTheMinority` forbid that.

Once a bid has its 200 and a quorum announces otherwise, a relay can serve that invalid block, serve a lower one, or refuse.

**What is left is a refusal.** On running relays a tester (a model) had one node of three announce wrong attributes, and the others 3.5 s later. A bid on the wrong ones got 200 after 0.85 s, and every relay then refused the proposer.
With the others 0.4 s late, the bid got 503 and the slot was sold. `TestASlotIsSoldThoughABidWasSavedOnWrongAttributesWhileMostNodesWereSilent` is expected to fail.

**Why that is a limit.** A build made each voter wait for as long as its connected node had announced nothing for the slot. That test then passed. But the same run with right attributes had its bid refused
(`TestABidIsSavedOnOneRegionsRightAttributesWhileMostNodesAreSilent`), and that takes one fault where C6 takes two. In 400 dense seeds it changed nothing: both builds refused 4 headers for C6.
Waiting whatever the node had announced also failed two stories that save a bid on a minority's word.

**Cost.** When nodes move to a new root for one parent hash with no reorg, as they may in Gloas, bids on the new root get 503 until a quorum's nodes have followed.

**A bid that may have been saved does the same.** Seeds 1000041003268 and 1125041000040 fail `available` at c3ed6385, and pass if `undercuts` is taken out. In each a bid on wrong attributes was stored, and its builder got 503.
In the first, one region of three had voted for it and another was dead. In the second two had, just before its relay heard the quorum. Other relays cannot tell that it got no 200, so they refuse. The check was left as it is.

**A quorum that corrects itself was taken for a minority.** A tester (a model) had every node announce wrong withdrawals, and correct them straight after a bid. The voters had voted before they heard each other's tips, and those no longer had the announcement when they came.
So each kept its note, and no lower bid was served. A tip now lists what its voter has corrected, and a note ends once a quorum has ever announced the auction.
On five relays with no delay between them, 3 slots of 8 were refused without that list, and none of 8 with it. The story is `TestASlotIsSoldAfterEveryNodeHasCorrectedItsAttributes`. It showed nothing on links of the usual length, where a tip comes before a bid can.
