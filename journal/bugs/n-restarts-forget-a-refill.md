# Restarts let go of a removed voter that had the last copies

**Found by** a tester of the fix for [K2](k2-removed-relay.md) (a model), on running relays.

**How it showed.** A voter was replaced and out of reach, and another lost its disk. `REPAIR` rightly stayed at 1, until the three voters were restarted in turn. It then fell to 0, and 6 of 6 bids got `unknown_bid`.

**Cause.** That a disk had been refilled was kept only in memory, so after a restart it passed for one that had never lost a bid.

**Fix.** The store keeps the slot of its last refill in the name of an empty file.

**Tests.** `TestARestartDoesNotPassARefilledDiskOffAsIntact`.

**Failed attempts.** None.

**Cost.** One small sync as a refill begins, and one as it ends.
