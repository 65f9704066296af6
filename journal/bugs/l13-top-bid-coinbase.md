# L13: a top bid has the proposer's address where builders read the coinbase

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** helix sends the block's coinbase in that field, and rbuilder reads it so. Here all builders seem to share one.

**Cause.** The frame is made with the proposer's fee recipient.

**Fix.** Before Gloas the frame has the coinbase.

**Still open.** A Gloas header has no coinbase, and most relays have only the header. The field is then zero, and no longer another address. To add it changes the stored header, so it needs a new level, and has not been built.

**Tests.** `TestTopBidReachesBothKindsOfWatcher` now demands the coinbase, and fails without the fix. `TestAGloasHeaderHasTheCoinbase` is expected to fail.
