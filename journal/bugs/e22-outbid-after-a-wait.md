# E22: a replaceable bid was called outbid after its own auction had opened

**Found by** the simulator's `true-refusal` check at c3ed6385, in seven seeds, among them 1500041000073, 1500041000097 and 1750041009000.

**How it showed.** A beacon node announced other attributes under the same root, or corrected wrong ones. A replaceable bid on those had come just before. It got `outbid`, or `beaten_on` its own root, up to 760 ms later, though its auction had no better bid.

**Cause.** The answer was chosen as the bid came, and then waited for a quorum to vote for its cut.

**Fix.** The bid is placed again as that wait ends. If some auction on that root does not beat it, the answer is a plain `not_needed`, so its builder sends it again. Those seeds pass.

**Test.** `TestAReplacementIsNotOutbidIfItsAuctionOpensWhileItsAnswerWaits`, which failed first.

**Cost.** While two auctions share a root, a bid that is truly beaten may get `not_needed` too.

**One seed still fails, on a true answer.** In 1500041009099 the new attributes had another root. The bid named none, and was told `beaten_on` the old root, where a better one was stored.
That answer is kept, since it lets the relay read the bid and offer it again on its own root. The check judges it by the feed at the end of the wait, and was left as it is.
