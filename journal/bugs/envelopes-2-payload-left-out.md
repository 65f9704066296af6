# Bids were served on a payload that the next block had left out (fixed)

**Found by** a tester (a model), on running relays at 1dbe5a1b, in plain use. It broke P3.

**How it showed.** Block N's payload came late, and nodes announced slot N+2 on it. Block N+1 then built on N without that payload. Every relay went on serving and staking the early auction.

**Cause.** A payload counted as withheld only if the same slot was announced again on the same root. Here the root moved on, and N stayed on the chain.

**Fix.** A block's header now says which payload it builds on. An auction is withheld if it needs its root's payload, and the root's child on the chain, from an earlier slot, has another parent hash.
That is a fact about blocks, so it holds for an auction that only peers announced, and ends if a reorg takes the child. A relay of v0.7.0 lends headers without it, which decide nothing.

**Tests.** `TestAPayloadThatTheNextBlockLeavesOutIsAbandoned`, and the story `TestNoBidIsServedOnAPayloadThatTheNextBlockLeftOut` with its mutant.
