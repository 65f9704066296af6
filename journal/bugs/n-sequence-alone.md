# A bid with only `x-sequence` was silently firm

**Found by** a reader of helix's source (a model).

**How it showed.** helix reads no `cancellations` parameter, and orders a builder's bids by `x-sequence`. The same request here made a firm bid.

**Cause.** Only the parameter counted as a wish to replace.

**Fix.** The header counts too, unless the request says `cancellations=0`, as rbuilder does for firm bids.

**Cost.** A relay's own endpoint refuses such a bid until its builder consents to firm bids.

**Test.** `TestASequenceAloneAsksForReplacement` fails without the fix.
