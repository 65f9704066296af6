# C15: a proposer's preferences were lost, and so is what is announced in an outage

**Found by** a tester of the chain's leads (a model), and the project's audit.

**How it showed.** One validator look-up failed as Gloas preferences came, and that slot took no bids. An outage of every relay loses the preferences and auctions that
are announced meanwhile.

**Cause.** The event was dropped after one try at one node. Nodes repeat no event.

**Fix.** The look-up goes to any node, and both it and the store are tried again until the slot begins. The outage is **open**: the Beacon API has no request for a
parent's attributes, so no relay can learn what none heard. The result is a refusal.

**Tests.** `TestPreferencesOutlastALookupAndAStoreThatFail`. `TestAnAuctionThatIsAnnouncedWhileEveryRelayIsDownTakesBids` is expected to fail.

**Failed attempts.** None for the first. For the second see [deriving attributes](../paused-relays.md).

**Cost.** None from this fix. [C5's](c5-reorg-in-a-gap.md) made one case worse than in 5c96102, which served in it: in Gloas an open auction on the head's payload is refused once every relay has had a gap, even in turn.
Passing the word from relays that were listening to those that were not would serve an abandoned parent. Each node may have left the payload out in its own gap, and every relay then hears just what it would if none had.
`TestNothingIsServedOnAPayloadThatEachNodeLeftOutInAGapOfItsOwn` is that run. So the refusal stays, as does the simulator's allowance for it, until nodes can be asked which payload they build on.

At 9dddde7, seed 1000000009640 fails `available` in this way, the only one of 15,000 dense seeds. After the outage one node announces the payload under a wrong root, which the check takes for enough and the relays do not.
