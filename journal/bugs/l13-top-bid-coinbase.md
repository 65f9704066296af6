# L13: a top bid has the proposer's address where builders read the coinbase

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** helix sends the block's coinbase in that field, and rbuilder reads it so. Here all builders seem to share one.

**Cause.** The frame is made with the proposer's fee recipient.

**Fix.** Before Gloas the frame has the coinbase.

**Second fix.** A Gloas header had no coinbase, and most relays have only the header, so the field was zero. From level 7 on the header has it, after the trace's extension.
The bid's ID and seal are as they were, and both forms are read. v0.6.0 refuses the longer one, so at level 6 the field stays zero.

**Cost.** 20 bytes in each Gloas header, on the wire and on disk.

**Tests.** `TestTopBidReachesBothKindsOfWatcher` and `TestAGloasHeaderHasTheCoinbase` each failed before its fix.
