# gateways 8: a bid that is sent again makes a fair sale look short (fixed if the bid between was stored)

**Found by** a tester (a model). On running relays a builder lowered its bid, and sent the first again after the proposer had asked.

**Cause.** A row has the time of its first sending, and the fate of its last.

**Fix.** Rows give their sequence. A bid of the same builder's that was stored later, with a lower sequence, shows when the first did not stand. If that bid was outbid at once, it has no row, and the slot can still look short. The cure is for the lanes to tell when each last sending began.

**Cost.** None.

**Test.** `TestASlotIsJudgedByTheRulesByWhichRelaysServe`.
