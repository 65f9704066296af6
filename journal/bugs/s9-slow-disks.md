# S9: when most regions' disks took 2 s a sync, hardly a bid was acknowledged

**Found by** a tester (a model), on running relays of 5c96102.

**How it showed.** Bids got `unavailable` after 3 s, though their copies were synced soon after.

**Cause.** A bid may wait for three syncs: the one under way, its staged copy's, and the one that marks it valid. Holders and the entry relay gave up after 3 s.

**Fix.** While most regions can hold a bid, but not without a slow disk, the limit is three quarters of a slot.

**Tests.** `TestBidsAreSavedThoughEverySyncTakesTwoSeconds` fails without it. On five real relays with 12 s slots and a simulator, three regions took 2 s a sync for two slots.
5c96102 saved 6 bids in them and answered 61 with `unavailable`. Now 25 were saved, and none got `unavailable`.

**Failed attempts.** None.

**Cost.** With such disks an answer can take 9 s. A gateway still gives up after 6 s, and says that the bid may be saved.
No fix can save a bid that comes less than a sync before its header is asked for.
