# A relay took its chain from a spare node of another chain, and exited

**Found by** a tester of the clients and connectors (a model).

**How it showed.** A relay ran well with its own node and a spare on another genesis. Restarted while its own node was slow, it exited: its store "was written for" another chain.

**Cause.** The chain's constants came from whichever node answered first.

**Fix.** A node whose chain is not the store's, or is of no use, is passed over. The relay exits only if every node's is another.

**Tests.** `TestASpareOfAnotherChainDoesNotNameTheChainByAnsweringFirst` fails without it. The tester's case and its control pass on running relays.

**Failed attempts.** The first fix still exited on a spare of another preset, as a second tester (a model) showed.

**Cost.** None. A relay with an empty folder has nothing to go by, and still takes the first answer. `tollgate doctor` checks each node.
