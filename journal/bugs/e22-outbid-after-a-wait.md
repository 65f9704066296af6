# E22: a replaceable bid was called outbid after its own auction had opened

**Found by** the simulator's `true-refusal` check at c3ed6385, in seven seeds, among them 1500041000073, 1500041000097 and 1750041009000.

**How it showed.** A beacon node announced other attributes under the same root, or corrected wrong ones. A replaceable bid on those had come just before. It got `outbid`, or `beaten_on` its own root, up to 760 ms later, though its auction had no better bid.

**Cause.** The answer was chosen as the bid came, and then waited for a quorum to vote for its cut.

**Fix.** The bid is placed again as that wait ends. If some auction on that root does not beat it, the answer is a plain `not_needed`, so its builder sends it again. Those seeds pass.

**Test.** `TestAReplacementIsNotOutbidIfItsAuctionOpensWhileItsAnswerWaits`, which failed first.

**Cost.** While two auctions share a root, a bid that is truly beaten may get `not_needed` too.

**A new root.** In 1500041009099 and 1500041001376 the new attributes had another root. The bid named none, and was told `beaten_on` the old one, though its relay knew of the new by then.
Such a bid is now screened again as its wait ends, and so is stored on the new root. A plain `not_needed` would have passed the check too, but lost the bid.
Both seeds fail at b5f9d0b1, and pass there with that change. `TestAReplacementIsStoredIfANewRootIsAnnouncedWhileItsAnswerWaits` failed first.
