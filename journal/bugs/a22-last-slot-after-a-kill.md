# A22: a kill and a start on a full disk ended the last slot's traces

**Found** by a tester, a model, on running relays. The slot got 410 within `trace_retention`.

**Cause.** The note that a bid has its row is not synced, so a kill undid it. The start then deleted the bid, and the ledger took it for one that had gone without a row.

**Fix.** The ledger looks for the row before it gives up the slot.

**Test.** `TestABidThatHasItsRowEndsNoTenureByGoing`.
