# R2: requests with no date were refused for want of proof (fixed)

**How it showed.** `one-way-ring` had 12 refusals, where it had had 2.

**Cause.** Since [C12](c12-undated-rounds.md), a request with no date waited for proof of the moment at which its relay read it. Those moments differ between relays, so the proof could not make them agree.

**Fix.** Such a request is answered at once, within P2.

With seed 1, `one-way-ring` refused none of 156 requests and sold all seven slots. So did the build before, so that run did not show the bug.
Dated requests take longer there with [voters' words](c11-two-winners-for-a-date.md): the slowest header of the burst took 156 ms, beside 98.

**Test.** `TestAProposerThatGivesNoDateWaitsForNoProof`.
