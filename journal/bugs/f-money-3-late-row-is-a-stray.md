# f-money 3: a sale whose row is recalled late stays a stray (fixed)

**Found by** a tester (a model), on running relays. Every relay lost its unsynced claim, and their beacon nodes then went away for eight slots. The row came back seven slots after the nodes, and by then the sale was a stray. Since [the stake's history](../stake-history.md), that lasts until it is accepted.

**Cause.** The search for the signed block doubled its pause, while the audit ran as soon as a node answered.

**Fix.** It looks twice a slot for 64 slots, and only then doubles its pause. Looking that often for longer could get in the way of looks at the present slot. After a longer outage of every node, such a sale can still be a stray. An audit acts on a quorum's verdict only in the next slot, and first looks for the row again.

**Cost.** After a start, two requests a slot for each of up to three slots that have bids and no block, for 64 slots.

**Test.** The tester's steps, on running relays. No test of the project's covers the pause.
