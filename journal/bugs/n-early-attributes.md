# A valid bid on new attributes for the same parent hash got a final refusal

**Found by** a tester of the clients and a tester of the core (models), on running relays of 8308162, from a lead.

**How it showed.** The builder's node had a new head 100 to 150 ms before the relays' nodes, and the parent hash stayed. The bid got `wrong_attributes`, or `bad_payload` if only the root differed, and 200 a second later.

**Cause.** Only a bid on an unknown hash waited. Any other was judged against the first auction that suited its trace, even if its own was open and had only said `unavailable`.
Attributes that nodes went back to were also final at once, since their second of grace ran from their first opening.

**Fix.** A block that fits none of the auctions tried waits, until 500 ms after it came, for one that it fits, and gets that auction's answer. The grace starts again when the relay's own feed comes back to an auction.

**Tests.** `TestABlockThatFitsNoAuctionWaitsForItsOwn` and `TestAttributesThatANodeIsFirstToGoBackToAreNotRefusedForGood`, which fail without the fix.

**Failed attempts.** The first fix counted the 500 ms from each bid's turn. Ten such bids then kept their builder's best valid one out for over 2 s, as a tester of that change (a model) showed.
Counting from arrival was not enough while such bids kept coming: valid ones were 3 s late. So a sender now waits in vain only once for a slot and parent: `TestASenderWaitsInVainOnlyOnceInAnAuction`.
A wait that ended because the builder hung up counted as one in vain too, as a tester of the clients (a model) showed on running relays of 3726ff9. It no longer does: `TestAWaitThatIsCutShortIsNotOneInVain` failed before that fix.
Answering `unavailable` at once was passed over, since a builder on wrong attributes would never be told.

**Cost.** A block with wrong attributes or a wrong hash is refused up to 500 ms later. Meanwhile it holds its sender's turn, as a slow upload does.
After that, the same sender's bid on that slot and parent is refused at once even if it is only early.
