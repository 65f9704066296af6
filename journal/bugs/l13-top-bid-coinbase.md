# L13: a top bid has the proposer's address where builders read the coinbase

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** helix sends the block's coinbase in that field, and rbuilder reads it so. Here all builders seem to share one.

**Cause.** The frame is made with the proposer's fee recipient.

**Open.** No fix has been tried.

**Test.** None yet.
