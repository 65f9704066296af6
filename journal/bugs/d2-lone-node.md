# D2: one node without peers withheld the envelope for everyone

**Found by** a tester of Gloas (a model).

**How it showed.** A relay's node had lost its peers, and answered 200 to a block and its envelope. No other node was sent the envelope, and the stake paid 0.4 ETH.

**Cause.** The news of one success ended every relay's watch on the slot.

**Fix.** Each voter watches, and tries again, until each of its own nodes that has the block has taken the envelope, or that is due. The news still answers the proposer
and frees followers. It no longer lifts a deadline in Gloas, since the payload may not be public.

**Tests.** `TestAVoterGoesOnUntilEachOfItsNodesHasTheEnvelope`. The simulator now has nodes without peers, and a mutant for the rule.

**Failed attempts.** The first fix stopped at one of a relay's nodes. An independent tester (a model) showed that a fallback without peers, shared by every relay, still
swallowed the envelope.

**Cost.** Voters ask their nodes for the slot's block until 6 s. Every voter whose node has the block fetches the payload and sends the envelope, where the slower ones
used to stop.
