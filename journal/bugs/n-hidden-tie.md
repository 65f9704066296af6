# A later registration that had failed hid a tie

**Found by** a tester of [T7's fix](t7-same-timestamp.md) (a model), on running relays.

**How it showed.** X was confirmed. A later Z got 503, and was on one relay only. X's rival Y, sent to that relay, got 200 and replaced X at the other voters. When that relay died, bids had to pay Y's recipient.

**Cause.** Each check for a tie saw only the merged record, Z. So Y was marked although it had won nowhere, and neither Z nor a rightful Y was on a quorum.

**Fix.** A write that meets a later record sends that record to the quorum in place of its own mark.

**Test.** `TestALaterWriteThatFailedHidesNoTie` failed before the fix.

**Failed attempts.** None.

**Cost.** No more round trips. A replay of an old registration can complete a later one that had got 503.
