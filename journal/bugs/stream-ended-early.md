# A bid stream ended early, on another winner

This is X1. Its likely cause is fixed with [E1](e1-lopsided-links.md): `TestNoLinkMovesARightClock` showed that one lopsided first exchange moved a right clock. The run itself was not repeated.

**How it showed.** A tester's check (a model's) ran on 3afa2f3e, on a busy machine. One of its 19 runs failed. Relay `e` had been killed, and was started again 0.44 s before a stream was dated.
The stream's last moment was 420 ms into the slot. `e` closed it normally at 358 ms, on a replaceable bid. Two other relays closed theirs at 482 and 551 ms, on a firm bid of the same value, which had been acknowledged at 173 ms.

**Likely cause.** By the code, a stream can end normally before its last moment only if its relay's network time is out, here by over 60 ms. All the relays had one wall clock, so `e`'s first estimates would have been wrong. They were not recorded.

**Fix.** [Every date binds](../every-date-binds.md). A stream's last moment follows from its request alone, and its last look gets that moment's winner or a refusal, however far out the relay's time is.

**Tests.** "a relay far behind" in `TestABidStreamSendsEachWinnerUpToOneMoment` closed 700 ms early with 1000 before the fix. `TestARequestThatComesEarlyGetsNoOtherWinner` and the restarts in `TestOneWinnerWhereExchangesSayLittleOfTheTime` failed too.

**Also in that run.** A slot went unsold after a reorg 1.4 s before it, with the beacon nodes of two relays down. Relays answered that they had no bid, as [in an earlier check](unsold-after-a-reorg.md). It was not traced.
