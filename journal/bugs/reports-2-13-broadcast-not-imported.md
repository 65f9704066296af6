# A proposer got 503 for an envelope that was out

**Found by** a tester (a model) that read Lighthouse's source.

**How it showed.** Every node answered 202, `was broadcast but not fully imported`, and imported the envelope 2 s later.

**Cause.** No 202 counted as public. Lighthouse gives this one only after the broadcast, when it lacks some columns.

**Fix.** Those words count as public, and not as imported. It costs nothing.

**Test.** `TestEnvelopeVerdicts`.
