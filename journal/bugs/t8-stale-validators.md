# T8: `GET validators` listed old proposers, or left some out, after a restart or a wipe

**Found by** the testers of the core and of the clients (models), on running relays of 5c96102.

**How it showed.** For seconds after the relay was ready, the list was 200 with 7 to 12 of 64 proposers, or with old fee recipients.

**Cause.** The list was read from the local copy, and only an open auction's proposer was ever looked up.

**Fix.** The list rests on a quorum's answer for all its proposers that is at most a second old, and is 503 without one. Requests share the look-up.

**Test.** `TestTheProposersAreNotListedWithoutAQuorumsWord` and `TestAConfirmedRecordNeedsNoDisk`.

**Failed attempts.** None.

**Cost.** A request can take a round trip to most regions.
