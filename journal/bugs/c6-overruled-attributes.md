# C6: bids were acknowledged on attributes that no relay would serve

**Found by** a review of the brief against a run (a model).

**How it showed.** One node of three announced a wrong `prev_randao`, and builders followed it. Their bids got 200, and every relay served lower ones for that slot and
parent.

**Cause.** A bid was saved in any auction that some feed had opened, while only a quorum's attributes are served.

**Fix.** A validated bid is refused if a quorum announces other attributes: with `unavailable` in its auction's first second, and then with `wrong_attributes`. The relay checks again as it is about to acknowledge, a round trip to a quorum later, and then answers `unavailable`, since the bid is stored.
**Part is open:** a bid that is acknowledged before its relay has heard the quorum, or after a reorg that only a minority follows, is still passed over afterwards.

**Tests.** `TestNoBidIsSavedOnAttributesThatAQuorumContradicts`, `TestNoBidIsAcknowledgedIfAQuorumAnnouncesOtherAttributesWhileItIsStored`, which failed before the second check, and a rule of the simulator. `TestABidThatIsSavedBeforeAQuorumAnnouncesOtherAttributesIsServed` is expected to fail.

**Failed attempts.** Refusing also while a feed doubts the quorum's attributes cost the first bids after every true reorg between two roots.

Two ways to close the rest were built under the simulator, and taken out.

- Saving only on attributes that a quorum announces refused every auction's first bids, and all bids while most nodes were down. 180 of the fixed seeds failed, and most stories.
  Holding the bids would mend only the first of those, and a hold that ends leaves the bug to nodes that are later still.
- Refusing headers while a higher bid stands on other attributes ended the bug, and the fixed seeds passed. But one region's wrong nodes then cost the whole network the slot, for the sake of a block that
  no chain would take. `TestOneRegionsWrongBeaconRootWinsNothing` and `TestRestartsLeaveAWrongNodeInTheMinority` forbid that.

There is no third way. Once a bid has its 200 and a quorum announces otherwise, a relay can serve that invalid block, serve a lower one, or refuse.

**Cost.** When nodes move to a new root for one parent hash with no reorg, as they may in Gloas, bids on the new root get 503 until a quorum's nodes have followed.
