# During a takeover the tables went by the outgoing roster

**Found by** a tester of the fixes to the tables (a model), on running relays.

**How it showed.** Three regions grew to five, and were split in the new roster's first slot. The two that had been a quorum confirmed a registration and a block, and the other three sold slots without either. And after a move of seats, losing one more old voter stopped bids for two slots, which the fix of [T1](t1-old-fee-recipient.md) had brought about.

**Cause.** The tables changed rosters only when the old one had finished its slots. Its quorum could by then be gone, or be the minority.

**Fix.** They change as soon as the handover is agreed, when the old quorum has just been heard. A voter also counts for a query of received bids in slots that were sold under its roster and since its start, whatever repair has left to do.

**What is left.** If the old quorum is lost within a round trip of its agreeing, the new voters count after 2 s without it. That has not been shown.

**Test.** `TestTablesGoByTheNewestRosterThatIsSureToTakeOver` and `TestAWipedVoterCountsForReceivedBidsOnlyBesideAllOthers`.

**Failed attempts.** The first fix of [T3](t3-joiners-confirm.md) used the oldest roster in hand.

**Cost.** The old roster's last slots need a quorum of the new one for bids. Until repair has ended, a query of older received bids needs every voter.
