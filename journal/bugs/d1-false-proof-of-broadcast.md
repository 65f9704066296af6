# D1: a payload was revealed on false proof of a broadcast

**Found by** testers of bad input and of beacon nodes (models).

**How it showed.** A proxy before one node redirected to a sign-in page. The proposer got the payload of an invalid block, and a valid block was never published. After
one failed version request, a relay took Grandine's holding of a block for a broadcast.

**Cause.** The HTTP client followed redirects, and any 200 was proof. A failed version request stored an empty name, which was not Grandine's.

**Fix.** No client of a beacon node or simulator follows a redirect. A 200 counts only with no body, or with only a status in it, and an envelope that is looked up must
name its block. A node that has not said which client it is gets no block and vouches for none. Caplin and Grandine are recognised anywhere in a version, since a fork or a proxy may put its own name first.

[Old Lodestars, and nodes behind a proxy that drops queries](n-unchecked-broadcasts.md), were later found to be such nodes, and are refused too.

**A limit:** another node that broadcasts without checking. No request can find it in time. Take a sound node, and one of the same name that reads the query and then makes only gossip's checks.
They answer alike to everything but a block that the slot's proposer has signed and that fails only the state transition. A relay cannot make such a block, and with no beacon state cannot tell
one from a valid block. So it must give a proposer's block to both nodes or to neither, and the second has made the payload public before it answers.

**Tests.** `TestAProxysPageIsNoBroadcast`, `TestANodeThatHasNotNamedItsClientVouchesForNothing` and `TestEnvelopeVerdicts`, and `TestCaplinIsKnownUnderAnotherName`.
`TestAnUnknownClientIsSentNoBlockUnlessItIsTrusted` covers unknown clients.

**Failed attempts.** Confirming each 200 by a look-up was judged on paper. A node that broadcasts unchecked has given the payload away by then.
Using only nodes that name one of six known clients was built. It refused the test's node, and on running relays also a sound node with another name, so that no bid was taken.
It was dropped: the two nodes above have one name, and the only way out for a sound stranger would be `unsafe_publishing`, which lets Caplin in too.
It came back later as the default, with `trusted_clients` as the stranger's way in. That narrows the limit to nodes that give a known or trusted name.

**Cost.** A node's URL that redirects no longer works, and a node must answer `/eth/v1/node/version`.
