# stake 11: a voter that is cut off gives a short statement, and exits 0 (fixed)

**Found by** a tester (a model). On running relays it gave two sales of five, and no difference.

**Cause.** The range was cut to this copy's newest page.

**Fix.** If the range goes past that page, the voter asks a quorum for the next, and its beacon node for the final slot. Final slots with no page are unread. With no answer it goes by the clock.

**Not chosen.** Counting every final slot. Then a statement for today would fail for a slot or two in each epoch.

**Cost.** Such a statement asks a quorum once. An open range still ends one epoch early while that epoch's page is being written.

**Test.** `TestAStatementThatLacksFinalSlotsSaysSo`.
