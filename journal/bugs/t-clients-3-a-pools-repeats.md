# A pool's unchanged batch with terms never got 200, and its retries left other slots unsold (fixed)

**Found by** a tester of clients (a model), on three running relays with a core each.

**How it showed.** A sidecar repeated 100,000 registrations, with a token and unchanged terms, at every relay. Each got 503 after 10 s, and cost a relay about 25 s of CPU.
With retries, three slots running sold nothing, since their auctions could not read their proposers' terms.

**Cause.** Each repeat read four keys a validator from a quorum, in an order that missed the disk's cache. The work went on after the 503, so retries piled up. An auction's own reads waited in the same batches.

**Fix.**

- A large batch first has its relay's copy catch up with a quorum. That finds every confirmed token, terms and reservation, so repeats are judged from the relay's own disk.
- Validators are taken in the disk's order, and all large requests share 16 stages.
- Reads of over 256 keys have batches of their own, and take turns at the disk.
- A request whose sender has gone skips the validators whose terms are known to be stored.

In one run of the case, each repeat then got 200 in about 5 s, and no bid was refused.

**Failed attempt.** The last three alone kept the slots selling, and halved the CPU, but each repeat still got 503.

**Still so.** A real change for 100,000 validators can take longer than its sender waits. It then holds for some of them, and must be sent again. Each try adds to the last.

**Cost.** A batch of over 512 changes waits one more round trip, or up to 2 s if its relay's copy is far behind.

**Tests.** `TestAPoolsRepeatCostsOneCallToEachVoter`, `TestAPoolsAbandonedChangeCostsThePeersNothingButItsNewValidator` and `TestASmallReadWaitsForNoLargeOne`. `TestAPoolsRepeatMissesNoChangeThatItsRelayHasMissed` fails without the catching up.
