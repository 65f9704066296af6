# One announcement of a far slot ended every auction

**Found by** a tester of the operator's tools (a model), on running relays of 5c96102.

**How it showed.** Two of three clocks went 4.6 days ahead for 10 s, and one node announced that slot. Every bid then got `past_slot`, even after a restart. Two nodes did the same with right clocks, at once or eleven slots apart. [Retention](n-retention-far-slot.md) made it worse.

**Cause.** A quorum's clocks or a quorum's nodes sufficed to open any slot, and the window of auctions cannot move back.

**Fix.** A relay counts on by its monotonic clock from the last slot that opened on time. A slot over four ahead of that needs both a quorum's clocks and a quorum's nodes.

**Tests.** `TestNeitherMostClocksNorMostNodesTakeTheNetworkToAFarSlot`, which failed before the fix.

**Failed attempts.** At first a relay that had just started had no such limit, and a second tester (a model) showed that one restart let the nodes leap after all. It now goes by network time until a slot opens (`TestARelayThatStartsWhileAllNodesAreFarAheadDoesNotFollowThem`). Refusing such a slot whoever vouches for it was passed over: it looks the same as clocks and nodes that were behind and have been mended.

**Cost.** None in plain use. **Still open, as N1:** most clocks and most nodes together take the network to the far slot, and so do most clocks and one node at a relay that has seen no slot open since it started. `TestMostClocksAndMostNodesTogetherDoNotEndEveryAuction` is expected to fail.
