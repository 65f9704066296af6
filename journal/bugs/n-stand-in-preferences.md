# A bid that paid another branch's fee recipient was served

**Found by** a reader of [T1](t1-old-fee-recipient.md)'s fix (a model), as a lead.

**How it showed.** A bid was saved while only another branch's preferences were known. The chain's own then came with another fee recipient, and every relay still signed
that bid.

**Cause.** Preferences were checked only as a bid entered.

**Fix.** A relay checks the winner's fee recipient and gas limit again before it gives out a Gloas bid, and refuses if the chain's own preferences differ.

**Tests.** `TestABidOnAnotherBranchsPreferencesIsNotServedOnceTheChainsOwnAreHeard`, on running relays, and `TestASavedBidsGasLimitIsJudgedAgain`.

**Failed attempts.** The first version left out the gas limit, and read a copy that could be [stale](n-stale-cap.md), as an independent tester (a model) showed. Serving the
next best would break P2.

**Cost.** One read of the preferences for each request. The proposer gets no bid unless a better one pays the right address.
