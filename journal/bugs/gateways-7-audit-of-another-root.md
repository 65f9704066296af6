# gateways 7: the audit counts a bid on another root (fixed)

**Found by** a tester (a model). On running relays a reorg kept the parent hash. Another tester showed it with a late Gloas block (reports-2 3).

**Cause.** Parents were compared by hash alone.

**Fix.** Received rows give the digest of their auction's attributes, which they already stored. With no digest the verdict is `unknown`.

**Cost.** Each received row is about 90 bytes longer.

**Test.** `TestASlotIsJudgedByTheRulesByWhichRelaysServe`.
