# L12: an unlisted builder could not bid over TCP

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** Its bids got `cancellations_disabled`, and the advice to make a key file that it may not use.

**Cause.** Only a key file could carry consent to firm bids over TCP.

**Fix.** `tollgate gateway --firm-bids` gives that consent, and the refusal names it.

**Test.** `TestABuilderWithNoKeyFileCanConsentToFirmBids` fails if the flag does not reach the login.
