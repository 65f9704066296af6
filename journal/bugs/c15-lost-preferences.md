# C15: a proposer's preferences were lost, and so is what is announced in an outage

**Found by** a tester of the chain's leads (a model), and the project's audit.

**How it showed.** One validator look-up failed as Gloas preferences came, and that slot took no bids. An outage of every relay loses the preferences and auctions that
are announced meanwhile.

**Cause.** The event was dropped after one try at one node. Nodes repeat no event.

**Fix.** The look-up goes to any node, and both it and the store are tried again until the slot begins. The outage is **open**: the Beacon API has no request for a
parent's attributes, so no relay can learn what none heard. The result is a refusal.

**Tests.** `TestPreferencesOutlastALookupAndAStoreThatFail`. `TestAnAuctionThatIsAnnouncedWhileEveryRelayIsDownTakesBids` is expected to fail.

**Failed attempts.** None for the first. For the second see [deriving attributes](../paused-relays.md).

**Cost.** None.
