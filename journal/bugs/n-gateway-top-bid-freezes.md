# A gateway's `top_bid` froze when its first relay's beacon node strayed

**Found by** a tester of the clients (a model), on running relays.

**How it showed.** One node of three moved to a rival block. The other two relays went on selling the true parent, and served a bid of 30. Four seconds later the gateway still showed 10.

**Cause.** The gateway took top bids from one relay, and left it only if it was silent or unready. A relay whose node has strayed is neither, and just sends no frames.

**Fix.** The gateway merges the frames of its relays (`gateway/topsource.go`, `topmerge.go`).

**Tests.** `TestTopBidsGoOnWhenTheirRelayFails` has a relay that is ready and sends nothing. `TestMergedTopBidsFallOnlyForANewAuction` covers the merge.

**Failed attempts.** Having the relay close such subscriptions was judged on paper. It [cannot tell](c13-two-nodes-of-nine.md) that it has strayed from being the first to see a reorg.
The first merge went back to beaten bids, as a tester of it (a model) showed on running relays: it took a far relay's fall for the first, and after a second it took any frame. It now remembers the bids that it has seen.
The same tester froze it again with the first three relays in one region, whose nodes strayed together. Adding the last relay left a freeze when all four strayed. A gateway does not know regions, so every relay is now a source (`TestTopBidsGoOnWhileAnyOneRelayGivesThem`).

**Cost.** Each subscriber of a gateway holds a stream to each relay, where it held one. A builder that subscribes at one relay itself still gets no frames from it for that slot.
