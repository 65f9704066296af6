# After a cut, a bid that paid the new fee recipient got a final refusal

**Found by** a tester of the fixes to the tables (a model), on running relays.

**How it showed.** A proposer changed its recipient during an auction, while one relay was cut off. Just after the cut, that relay said `wrong_fee_recipient` to a bid that the others took.

**Cause.** The refusal rested on the look-up at the auction's opening, whatever its age.

**Fix.** Before such a refusal the relay reads a quorum again, unless it has in the last second, and says `unavailable` if it cannot. It keeps asking about a proposer that has no registration.

**Test.** `TestAFinalRefusalRestsOnARecentLookup`.

**Failed attempts.** None.

**Cost.** A bid that does not suit its auction can wait a round trip for its refusal.
