# M16: a replaceable bid that could not pay kept its lead

A model found this by reading the code.

- **Showed:** On running relays, a replaceable bid was stored on another branch's preferences. Once the chain's own came, every header was refused. A stake that stops does the same.
- **Cause:** Headers were refused for those two reasons, but voters did not cut for them.
- **Fix:** Each relay judges its replaceable Gloas bids every 50 ms, and gives what it finds to `delivery.Grounds`. A stop counts only once a quorum has been asked whether it has ended. At first such a bid was cut. It is now [passed over](m21-doubt-cut-for-good.md).
- **Test:** `TestAReplaceableBidOnAnotherBranchsPreferencesIsWithdrawn`, on running relays. The simulator runs both reasons in `TestABidInDoubtIsPassedOverAndThenStandsAgain`.
- **A mistake:** At first a voter went by its own nodes' duties, and a tester (a model) had one stray node withdraw good bids everywhere. A quorum must now be on the voter's branch: see `TestAVoterOnABranchOfItsOwnHasNoQuorumToCutBy`.
- **Cost:** The cut waits for that round trip.
