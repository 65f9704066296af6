# S4: each refused offer of a blob kept memory

**Found by** a tester of bad input and limits (a model), on running relays of 5c96102.

**How it showed.** A listed builder that had used its 64 blobs went on offering. The relay reached 948 MiB in 24 s.

**Cause.** Each offer made a claim with a timer of two slots, before it could be refused. Each upload did so too.

**Fix.** A sender has one claim for each limit and slot.

**Tests.** `TestARefusedOfferOfABlobKeepsNoMemory` measures the heap, and fails without the fix. The first case now peaks at 101 MiB after 3.8 million offers.

**Failed attempts.** None.

**Cost.** None.
