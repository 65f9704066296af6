# gateways 6: the audit says `short` of a proposer that was given the best bid (fixed)

**Found by** a tester (a model). On running relays a firm bid was gossiped after the proposer had been given a better replaceable one.

**Cause.** Gossip was recorded as any other offer, and the latest was judged.

**Fix.** An offer says how it left. Gossip is judged only if nobody asked, and only against firm bids.

**Cost.** None.

**Test.** `TestASlotIsJudgedByTheRulesByWhichRelaysServe`.
