# E22: a replaceable bid was called outbid after its own auction had opened

**Found by** the simulator's `true-refusal` check at c3ed6385, in seeds 1500041000073, 1500041000097, 1500041002049, 1500041002202 and 1500041005215.

**How it showed.** A beacon node announced other attributes under the same root, or corrected wrong ones. A replaceable bid on those had come just before. It got `outbid`, or `beaten_on` its own root, up to 760 ms later, though its auction had no better bid.

**Cause.** The answer was chosen as the bid came, and then waited for a quorum to vote for its cut.

**Fix.** The bid is placed again as that wait ends. If some auction on that root does not beat it, the answer is a plain `not_needed`, so its builder sends it again. The five seeds pass.

**Test.** `TestAReplacementIsNotOutbidIfItsAuctionOpensWhileItsAnswerWaits`, which failed first.

**Cost.** While two auctions share a root, a bid that is truly beaten may get `not_needed` too.
