# An orphaned block was shown as delivered

**Found by** a tester of the operator's tools (a model).

**How it showed.** A slot was sold and delivered, and the chain then reorged to a late block of the slot before. Every relay said `delivered`, and none raised `slot_missed`.

**Cause.** A block counted as passed over only if the next slot built on one of its own slot's parents.

**Fix.** It also does if most of the relays that saw it as the next slot's parent then saw it abandoned.

**Tests.** `TestABlockIsMissedIfMostRelaysSeeTheChainGoOnWithoutIt` fails without it. The tester's case and its control pass on running relays.

**Failed attempts.** Counting any other parent of the next slot against the block is right on a real chain. But the devnet's scripted chain does not build on the blocks that it is sent, so every slot there read `missed`.

**Cost.** None.
