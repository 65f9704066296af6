# The Go client sent bids that the terms did not allow

**Found by** a reader of the code (a model).

**How it showed.** It sent a sequence without `replacing`. Without `roots` it dropped the root, and still said that the signature covered it.

**Cause.** Each field was checked against the terms in its own way, or not at all.

**Fix.** `whyNotSend` answers all such bids itself.

**Cost.** None.

**Test.** `TestABidThatNeedsMoreThanTheTermsIsNotSent` fails without the fix.
