# L7: a gateway's top bid keeps a bid that was withdrawn while its relay was down

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** The only bid was withdrawn while the only relay restarted. No empty frame followed.

**Cause.** A relay that has announced no leader announces no vacancy, and the gateway keeps the last top bid.

**Fix.** A relay announces an empty auction whose lanes have any step. That also covers an auction that returns, after a reorg, without its replaced bid.

**Test.** `TestARelayThatNeverSawTheWithdrawnBidAnnouncesTheVacancyOnce` fails without the fix.
