# L9: verdicts called a stored bid saved

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** A replaceable bid that was answered `stored` had the verdict `saved`.

**Cause.** The entry did not say whether the bid was replaceable.

**Fix.** It does, at a cost of one field.

**Test.** `TestAReplaceableBidIsNotCalledSaved` fails without the fix.
