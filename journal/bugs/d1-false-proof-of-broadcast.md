# D1: a payload was revealed on false proof of a broadcast

**Found by** testers of bad input and of beacon nodes (models).

**How it showed.** A proxy before one node redirected to a sign-in page. The proposer got the payload of an invalid block, and a valid block was never published. After
one failed version request, a relay took Grandine's holding of a block for a broadcast.

**Cause.** The HTTP client followed redirects, and any 200 was proof. A failed version request stored an empty name, which was not Grandine's.

**Fix.** No client of a beacon node or simulator follows a redirect. A 200 counts only with no body, or with only a status in it, and an envelope that is looked up must
name its block. A node that has not said which client it is gets no block and vouches for none. What is left has no fix: a client that broadcasts without checking is
known only by its name, and a trial with an invalid block would broadcast that block.

**Tests.** `TestAProxysPageIsNoBroadcast`, `TestANodeThatHasNotNamedItsClientVouchesForNothing` and `TestEnvelopeVerdicts`. `TestANodeThatChecksNothingIsNotBelieved` is
expected to fail.

**Failed attempts.** Confirming each 200 by a look-up was judged on paper. A node that broadcasts unchecked has given the payload away by then.

**Cost.** A node's URL that redirects no longer works, and a node must answer `/eth/v1/node/version`.
