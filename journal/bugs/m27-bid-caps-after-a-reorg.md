# M27: `bid_caps` gave another branch's stake (fixed)

**Found by** a tester (a model), who read the code.

**How it showed.** After a reorg that was undone, `bid_caps`, the duties and status had the stake of the branch that had gone. Bids were admitted by their own.

**Cause.** They used the account that was audited last, and an auction that comes back is not audited again.

**Fix.** Every 50 ms the account of the auction that is served becomes the newest.

**Test.** `TestTheStakeOnOfferIsThatOfABranchThatCameBack`. It was not shown on running relays.
