# V4: a slot's page called a missed slot delivered, and a lost one unsold

**Found by** a tester of the operator's pages (a model), in a browser, on running relays of 5c96102.

**How it showed.** After a restart an orphaned block was a green "delivered", and a lost block read "nobody asked for a header". A relay that was cut off said that the proposer had signed a block from elsewhere. Slots whose bids all failed were "unsold".

**Cause.** A missing record counted as proof that nothing had happened, and a record that began after a restart counted as whole.

**Fix.** A record says if its relay started after the slot went on sale. An outcome that rests on what nobody saw becomes `unknown`, unless most relays have whole records and the chain or the signed block settles it. The live page calls a block `published` when it does not remember the next slot. A slot whose bids all got `unavailable` is `refused`, and a reorg after the auction leaves its best bid.

**Tests.** Those in `internal/ops/slots/gaps_test.go`, which fail without the fix, and `TestAnOrphanedBlockIsNotShownAsDeliveredAfterARestart` in a browser. `TestADeliveryIsToldThoughItsPublisherHasForgotten` demanded `delivered` of a relay that remembered nothing, which was this bug. It now demands `unknown` with the same winner.

**Failed attempts.** The first rule made a missed slot `unknown` whenever most relays were down, which would have silenced the page for it. The next parent now settles that.

**Cost.** After all relays restart, earlier deliveries show as `unknown`, with their winners. The live page still rounds a value that a slot's page cuts short.
