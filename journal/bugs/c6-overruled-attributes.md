# C6: bids were acknowledged on attributes that no relay would serve

**Found by** a review of the brief against a run (a model).

**How it showed.** One node of three announced a wrong `prev_randao`, and builders followed it. Their bids got 200, and every relay served lower ones for that slot and
parent.

**Cause.** A bid was saved in any auction that some feed had opened, while only a quorum's attributes are served.

**Fix.** A validated bid is refused if a quorum announces other attributes: with `unavailable` in its auction's first second, and then with `wrong_attributes`. **Part is open:** a bid that is saved before the quorum has announced, or after a reorg that only a minority follows, is still passed over afterwards.

**Tests.** `TestNoBidIsSavedOnAttributesThatAQuorumContradicts`, and a rule of the simulator. `TestABidThatIsSavedBeforeAQuorumAnnouncesOtherAttributesIsServed` is expected to fail.

**Failed attempts.** Refusing also while a feed doubts the quorum's attributes cost the first bids after every true reorg between two roots.
Two ways to close the rest were judged on paper. Saving only on a quorum's attributes takes no bid while most nodes are down or announce late.
Refusing headers below such a bid lets one wrong node stop the slot.

**Cost.** When nodes move to a new root for one parent hash with no reorg, as they may in Gloas, bids on the new root get 503 until a quorum's nodes have followed.
