# D2: one node without peers withheld the envelope for everyone

**Found by** a tester of Gloas (a model).

**How it showed.** A relay's node had lost its peers, and answered 200 to a block and its envelope. No other node was sent the envelope, and the stake paid 0.4 ETH.

**Cause.** The news of one success ended every relay's watch on the slot.

**Fix.** Each voter watches, and tries again, until its own node has taken the envelope or it is due. The news still answers the proposer and frees followers. It no
longer lifts a deadline in Gloas, since the payload may not be public.

**Tests.** `TestAVoterGoesOnUntilItsOwnNodeHasTheEnvelope`. The simulator now has nodes without peers, and a mutant for the rule.

**Failed attempts.** None.

**Cost.** Every voter whose node has the block fetches the payload and sends the envelope, where the slower ones used to stop.
