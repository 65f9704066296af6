# F3: two signed terms with one timestamp both got 200

**Found by a model tester.** It posted them at two relays at once. Both were confirmed for 20 of 20 validators.

**Cause.** Each relay read and then wrote, with no check for a rival.

**Fix.** A writer stores a stamp, reads the terms, stores its own and reads the stamp. One of two rivals must see the other: see [the decision](../order-of-terms.md).

**Test.** `TestOfSignedTermsWithOneTimestampOnlyThoseThatStandAreConfirmed`.

**Cost.** Signed terms take five round trips to a quorum, up from two. Both rivals may be refused, and a later timestamp then succeeds.
