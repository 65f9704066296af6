# A backlog that fed itself kept bids from being sent again (fixed)

**Found by** the simulator, as seed 250073003067 at d15c259f and seed 500081005118 at 78d699c4. A healthy quorum refused bids after 3 s, with no second try.

**Cause.** Launches from most regions that have no receipt count as a backlog of four times their delay. No retry is made within the backlog. So once the copies are lost, the wait grows faster than the time passes.
It needs no earlier lag. Losing 200 ms of copies, as three regions each launch a bid, is enough.

**Fix.** A queue moves. A backlog that has yielded no receipt for 1.5 s no longer holds a retry back. One that late timers show still does, since retries do not feed that measure.

| Tried | Result |
|---|---|
| No backlog counts for over half of the bid's limit | The limit is 9 s after slow syncs, so a bid whose holders died then still took 3.2 s |
| No backlog counts for over 1.5 s | Retries joined a real queue of disks, and the next slot's bids took 175 ms for 125 |
| None that yields no receipt for 1 s | The same. A follower hears only its own receipts |
| **For 1.5 s** | Both seeds pass on their own commits with this patch, and the tests of overload pass |

**Tests.** `TestABidWhoseCopiesAreLostIsSentAgainWhateverTheBacklog` was refused before. `TestABidWhoseHoldersDieAfterAStallIsSentAgainWhateverTheBacklog` took 3.2 s, and now takes 2.35.

**What remains.** Such a bid is saved too late for most proposers. Nothing sooner tells lost copies from queued ones.
