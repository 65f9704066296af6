# S1: one builder's read-backs stopped a relay from saving any bid

**Found by** a tester of the core under load (a model), on running relays of 5c96102.

**How it showed.** A builder read 1.5 MB bids back at a follower, 12 at a time. Every bid at that region's voter got 503 after 3 s, and three slots went to the lowest bid.

**Cause.** A holder answered every fetch as urgent. Bulk goes strictly by urgency, so no bid's copy left while a read-back was queued.

**Fix.** A fetch says whether it is a read-back, and those go in the background. Three more places let urgent work wait for them, and no longer do:
a relay that forwards a payload round a cut sent it all as urgent, reads from disk had one queue, and a piece that was queued in the background counted as being at the peer.

**Tests.** `TestAHolderSendsAReadBackAfterBidsAndASignedBlocksPayloadBeforeThem`, `TestNothingUrgentWaitsForPiecesThatWereSentInTheBackground` and `TestNothingUrgentWaitsForTheBackgroundsReads`
each fail with their part of the fix taken out. The simulator's links have no urgencies, so it could not have found this.

**Failed attempts.** None. An urgency between bids and repair was passed over, since read-backs could then stop repair.

**Cost.** Read-backs wait for bids, and share what is left with repair and the data API. `Fetch` and `Fetched` have one more field.
Nothing limits what many holders together send into one relay's downlink but its 32 read-backs at a time.
