# A pledge was echoed, and then no region would hold it (fixed, never released)

**Found by** a model, in the simulator's seed 750000000263, just after pledges had [begun to be echoed early](../staked-speed.md).

**How it showed.** With no fault, every relay refused 150 ms of dates.

**Cause.** A voter judged whether it would hold a pledge when its `Valid` came. The builder's earlier pledge was sold just then, so a lien came before the copy did, and most regions refused it.

**Fix.** A voter echoes a pledge only once its own region holds it. A quorum of echoes is then a majority of receipts.

**Test.** `TestNoDateIsRefusedForAPledgeThatIsNoLongerCoveredWhenItsCopiesCome` had 300 of 800 requests refused before.

## The same sweep's late deliveries

About one seed with collateral in 300 failed `P4-delivered`, as 750000000000 did. That was the simulator's own fault. Its slots are as short as 1.2 s, so it puts attestations off when a lien must go to a quorum.
It did so for 1 s after a refill, but at level 9 a lien has gone to a quorum for 6 s. It now goes by the same time. The delivery is still demanded within 1 s.

## With a region down

A tester (a model) then had a quarter of dated requests refused on running relays, with one region down and two that had restarted. Those two doubted the silent one, so the two that held the pledge were enough for it to win.
The entry relay is now wary of a pledge while any region is silent. `TestNoDateIsRefusedForAPledgeWhileOneRegionIsDownAndTwoWillNotHoldIt` plays it.
