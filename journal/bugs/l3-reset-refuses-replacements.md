# L3: after a short reset, a gateway refused replacements for a second

**Found by** a tester (a model), on a real relay and gateway.

**How it showed.** One TCP bid came during a reset of 160 ms. It got `unavailable`, as did a replacement 800 ms later, while the old bid stayed on sale.

**Cause.** Each replaceable bid depended on a look-up of its builder's consent to firm bids. Over TCP it did not wait for a stream, so it asked nobody. The failure was kept for a second.

**Fix.** A bid waits for a stream. If it can be replaceable and no stream's terms claim consent, it goes with no look-up. A look-up is made only before a refusal, or while relays disagree.
Its failure is not kept, it holds no lock, and a bid that can be replaceable is sent even if it fails.

**Tests.** `TestAReplacementWaitsOutAShortReset` and `TestAReplacementWaitsForNoLookUp` fail without the fix.

**Cost.** While no relay is in service, each bid that needs a look-up makes its own. While relays disagree on consent, a bid still waits for one, for up to a second.
