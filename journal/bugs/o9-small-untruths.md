# O9: four small untruths on the pages

A tester (a model) saw the first three in a browser, on v0.6.0. The lead saw the last while playing `cuts.toml` again.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| For 4 s after a restart, "The relay does not answer" stood above that relay's new bids | Silence was held like other trouble | An answer ends it | `TestThePageDoesNotCallARelaySilentBesideItsAnswer` |
| A slot's summary blamed only a late proposer, though none of its bids was saved | Failed bids were named only if a request had been answered | It names both, the bids first | `TestALateProposerHidesNoFailureOfEveryBid` |
| One value was 0.05714 on the live page, and 0.05713 on the slot's | The second cut it short | Both round | `TestAValueIsRoundedAsOnTheLivePage` |
| A tile said "no bid seen" of a slot whose header that relay had served | Its parent was abandoned after the auction had closed | The tile falls back to the last parent that had bids | `TestThePageShowsWhatWasSoldAndWarnsOfACutTowardsItsRelay` |

Each test failed before its fix.
