# One stray beacon node turned a delivered block into "missed"

**Found by** a tester of the operator's tools (a model).

**How it showed.** One of three relays' nodes reorged a delivered block away, while the chain kept it. Every relay said `missed`, and one paged.

**Cause.** A parent counted as abandoned if any one relay had seen it so.

**Fix.** It does not if more relays' own nodes have kept it.

**Tests.** `TestABlockIsMissedIfMostRelaysSeeTheChainGoOnWithoutIt` fails without it. The tester's case passes on running relays.

**Failed attempts.** None.

**Cost.** None.
