# Two builders that read slowly stopped all other read-backs

**Found by** a tester of clients (a model), on running relays.

**How it showed.** Two builders asked for their 6 MB bids and did not read the replies. A third got 429 for as long as they liked.

**Cause.** The replies held the 64 MiB for saved bids, and nothing could evict them.

**Fix.** After a second a reply can be evicted, like any other claim.

**Tests.** `TestBuildersThatDoNotReadTheirSavedBidsKeepNoOtherOut` fails without it. The first case now passes.

**Failed attempts.** None.

**Cost.** While that memory is full, a slow reader's reply may be cut short, and it must ask again.
