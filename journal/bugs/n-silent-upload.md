# A dead connection kept its builder's better bids out for 2 s

**Found by** a tester of clients (a model), on running relays and a gateway.

**How it showed.** A builder's stream died with no reset, and it dialled again. Its best bid was never asked for, and the slot went to a bid of 1 in place of 50. One POST that stalled half way did the same at a gateway.

**Cause.** A builder uploads one bid at a time, and the one on the dead connection had its full 2 s.

**Fix.** An upload that has been silent for 300 ms ends with `upload_timed_out` if as good a bid of the same sender waits on another stream or request (`internal/ingest/silence`). Relays and gateways share the rule.

**Tests.** `TestASilentUploadGivesWayOnlyToAsGoodABidOfItsBuilder` and `TestABodyThatStallsGivesWayToItsSendersBetterBid` fail without it. In the first cases the best bid is now saved in 230 to 310 ms.

**Failed attempts.** The first fix remembered only a sender's best waiting bid. If that was refused, a stalled upload again kept the next best out for 2 s, as another tester of the clients (a model) showed.
Every waiting bid is now remembered: `TestARefusedBidHidesNoOtherFromAStalledUpload`.

**Cost.** A builder that takes over 300 ms to start an upload loses it to its own bid on another connection.
