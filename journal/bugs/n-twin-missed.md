# Voters that lost their nodes called the true head abandoned

**Found by** a tester of the core (a model), on running relays.

**How it showed.** A reorg kept the parent hash while a quorum's streams had a gap. They found the new root on the chain, and then lost their nodes. A healthy relay whose own node announced that root gave a final `abandoned_parent`.

**Cause.** A voter that has seen a parent go drops every other root for that hash which it does not vouch for, since those may be wrong roots for the same block. With no node it vouched for none.

**Fix.** A tip remembers that a root was on the chain after the other had gone, until the node says otherwise. That vouches for nothing, and drops nothing.

**Tests.** `TestVotersThatFoundATwinOnTheChainDoNotAbandonItByLosingTheirNodes`, which failed before the fix.

**Failed attempts.** None.

**Cost.** One more field in each word of a tip, on the wire and in checkpoints. An older one reads as unset.
