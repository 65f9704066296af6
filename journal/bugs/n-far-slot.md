# One announcement of a far slot ended every auction

**Found by** a tester of the operator's tools (a model), on running relays of 5c96102.

**How it showed.** Two of three clocks went 4.6 days ahead for 10 s, and one node announced that slot. Every bid then got `past_slot`, even after a restart. Two nodes did the same with right clocks, at once or eleven slots apart. [Retention](n-retention-far-slot.md) made it worse.

**Cause.** A quorum's clocks or a quorum's nodes sufficed to open any slot, and the window of auctions cannot move back.

**Fix.** A relay counts on by its monotonic clock from the last slot that opened on time, and opens no slot over four ahead of that. Until one has opened it goes by network time, which only a quorum's clocks and a quorum's nodes together overrule.
A slot that has left the window, though network time has not passed it, gets `unavailable` and no longer `past_slot`. At first that missed the bids that were already in hand (`TestBidsInHandAreNotCalledPastWhenAFarSlotOpens`).

**Tests.** `TestNeitherMostClocksNorMostNodesTakeTheNetworkToAFarSlot` and `TestMostClocksAndMostNodesTogetherDoNotEndEveryAuction` failed before the fix. Each limit has a mutant.

**Failed attempts.** At first a relay that had just started had no limit, and a second tester (a model) showed that one restart let the nodes leap after all (`TestARelayThatStartsWhileAllNodesAreFarAheadDoesNotFollowThem`).
Then most clocks and most nodes together could still overrule the count, since they look the same as ones that were behind and have been mended. But following them cannot be undone, and refusing can.

**Cost.** If most clocks and most nodes were over four slots behind together and are mended, or every relay's monotonic clock has stopped for that long, no auction opens until one relay is restarted.

**The limit N1.** Both cases are refusals at a relay that has seen no slot open since it started, and has nothing else to go by.

- Most clocks and its own node, if far ahead together, take the network to the far slot. That looks just like a long outage (`TestALeapAsEveryRelayStartsEndsNoAuction`).
- With most clocks over four slots behind, it opens no auction until they are mended. That looks just like right clocks and nodes that are all far ahead (`TestAnAuctionOpensThoughEveryClockIsFarBehindAtTheStart`).

Counting on from the checkpoint was judged on paper. It would not help after a reboot, which is when clocks are likeliest to be wrong. In the first case it would take away the cure for a wrong count, which is a restart.
In the second it would sell slots whose signed blocks then wait for those clocks, which is worse for a proposer than a refusal.

**A later attempt.** A build counted on from network time at the relay's start, without waiting for a slot to open. The first test then passed, as its leap comes half a second after the start. But if the clocks were six slots behind at the start and were mended a second later,
the current auction had still not opened three slots on, where today it has. Clocks that are wrong at boot are the likelier fault, so this was not kept. It would not help with a leap before the start either.

No rule can serve in both runs of either pair. A relay that starts and finds clocks and nodes an hour on is in the first case, or has been down for an hour. One that finds its nodes ahead of the clocks is in the second, or has nodes that leapt.
Only a window that can move back would end the need to choose, and votes and claims rest on its never doing so.

**It is listed as an open bug.** The doubt has no cure, but the lasting outage may. Asking the operator before a long leap from the slot on disk has not been built, as a quorum must restart by itself after a long outage.
