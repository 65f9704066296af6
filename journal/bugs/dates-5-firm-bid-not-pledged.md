# After one replaceable bid, none of a builder's firm bids was pledged (fixed)

**Found by** a tester (a model), on running relays of v0.7.0.

**How it showed.** A builder with collateral sent 10 with a sequence, and then a firm 100 that took 900 ms to simulate. Every relay served 10. `--firm-before` sends that order in every slot.

**Cause.** A firm pledge had sequence 0 in its builder's one lane, so any step with a sequence hid it.

**Fix.** From level 9 a builder's firm pledges have a second lane. It needs the level because a relay of v0.7.0 drops a withdrawal at sequence 0 from its batches once the one lane has passed it.

**Cost.** One more lane for each such builder. A firm pledge is still refused once another of that builder's on the parent has had no verdict, or while a higher one stands on the hash's other root.

**Test.** `TestAFirmBidIsPledgedAfterAReplaceableOne`, and a mutant.
