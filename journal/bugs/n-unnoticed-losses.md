# Three ways to stop waiting for a last copy

**Found by** a tester of the operator's tools (a model), as leads. None has been shown to lose a bid on running relays.

**How it showed, and the cause.**

1. A relay whose `bids/index` had gone started with an empty one, and still said that it had lost nothing. Audits could then do without the other holder.
2. `retention` at a follower or a leaver deleted without an audit, though either may have a last copy.
3. The tables kept a voter waived for the whole run, even after it had returned. A later refill could then do without it.

**Fix.** A store whose index is missing is marked as refilling. A follower audits before it deletes, and a leaver deletes only from a full disk. A waiver ends for the tables when the relay speaks again, as it does for repair.

**Tests.** `TestADiskWhoseIndexHasGoneHasLostBids`, `TestAFollowerAuditsBeforeItDeletesAndALeaverDeletesNothing` and `TestAWaiverEndsForARelayThatHasSpokenSince` fail without the fix.

**Not a bug.** A second `recover --without` replaces the first one's list. That costs only a wait, which status names, and lets an operator take a name back.

**Failed attempts.** None.

**Cost.** A follower with `retention` lists one more slot of its own disk in every slot.
