# upgrades 4 and 5, design 3: `change-over` never ended, or picked a slot with a header out (fixed)

**Found by** a tester (a model) on running relays, and a reviewer (a model) in a unit test.

| How it showed | Cause | Fix |
|---|---|---|
| One voter had changed over, and another had a damaged table. Nothing sold, and the command waited for ever | Only a lack of freshness counted as a stall | Once a voter has changed over, a slot in which the relay refuses its duties counts too |
| Beside a trusted proxy on the same machine, each request for duties got EOF | The command sent no PROXY header | It sends `PROXY UNKNOWN` from a trusted address. A public port that is out of reach fails the first checks |
| The next proposer was the last that had registered, and the relay restarted with its header out | Slots after the last listed one counted as unknown | Duties cover this epoch and the next. Only the first slot of an epoch with none listed is still doubted, and needs the checkpoint |

The last fix also ends the wait of a voter with no checkpoint when nobody has registered.

**Not chosen.** Going ahead without duties before any voter has changed over. The old network may then be selling through its other relays, and can still be mended.

**Cost.** In a change-over that has begun, a relay that gives no duties for four slots for a reason of its own restarts in a slot that may be on sale.

**Tests.** `TestAChangeOverThatHasBegunEndsThoughTheRelayGivesNoDuties`, `TestBuyersAreReadWithOrWithoutTLSOrAProxy` and four new rows of `TestARelayStopsBeforeASlotThatNobodyCanBuy`.
Three rows of that test had stood for "every proposer has registered" with two slots, which was the bug, and now list every slot. `TestARelayStopsThoughTheOldQuorumIsUpIfItStaysOutOfStep` had held the command back with a refusal of duties, and now does so with a missing checkpoint.
