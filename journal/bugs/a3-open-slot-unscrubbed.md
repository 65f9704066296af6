# A3: the scrub at a start skipped the open auction

**Found** by an independent tester, a model, on three unchanged relays of eb72a14f. A voter restarted within an auction with a flipped bit. A wipe of the other holder, with `REPAIR` at 0, lost the bid.

**Cause.** A pass began at the last closed slot, unless the folder was a copy.

**Fix.** Every pass begins at the highest slot.

**Test.** `TestAStartScrubsTheOpenAuction`.

**Cost and what is left.** None. `REPAIR` still does not wait for the pass over an intact folder, so a bit that flips after its slot was read is found only by the next pass.
