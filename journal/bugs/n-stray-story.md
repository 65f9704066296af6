# One stray beacon node turned a delivered block into "missed"

**Found by** a tester of the operator's tools (a model).

**How it showed.** One of three relays' nodes reorged a delivered block away, while the chain kept it. Every relay said `missed`, and one paged.

**Cause.** A parent counted as abandoned if any one relay had seen it so.

**Fix.** It does not if more relays' own nodes have kept it. If relays with no record could tip that count, the outcome is `unknown`.
A block that most relays' nodes never built on is `missed`, though the publisher's node keeps it, and a relay that sees such a dispute asks the others before it pages or not.

**Tests.** `TestABlockIsMissedIfMostRelaysSeeTheChainGoOnWithoutIt` fails without it. The tester's case passes on running relays.

**Failed attempts.** The first fix had only the first sentence. A second tester (a model) turned the story back to `missed` with one restart, and found the missed slot that paged nobody.

**Cost.** None.
