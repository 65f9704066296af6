# A28: nothing scrubbed the tables, so a permitted wipe ended all old traces

**Found** by an independent tester, a model, on three unchanged relays of c3ed6385. One bit was bad in one voter's old received rows, and `REPAIR` was 0 everywhere. After a wipe of another voter, 12 of 12 slots were 410.

**Cause.** Only bids had a scrub. The wiped voter's refill was the first read of that block. The damaged voter then set its whole ledger aside, and the third could not vouch alone.

**Fix.** Each relay reads every key of every table at its start, and about an hour after each pass. Damage then heals as it does after any read. `REPAIR` counts a pass that has failed until one succeeds, and the first pass over a copied folder.

To count the first pass of every start was not chosen. A restart makes damage no likelier, and a year of traces would hold each step of an upgrade up for hours. The bids' scrub has the same rule.

**Tests.** `TestAScrubFindsDamageThatNothingElseReads`, and the tester's `rotten-ledger` on running relays.

**Cost and what is left.** Up to 8 MiB/s of reads during a pass, outside the peak of bidding. As with bids, damage is unknown until a pass reaches it. A pass does not keep its place over a restart, and does not reread a block that is in Pebble's cache.

The scrub also costs availability, as a second tester showed. It finds damage even while another voter is down, and the damaged table is set aside whole. With three voters the delivered list is then 503 until that one returns, where it used to be answered.
To scrub only while every voter is in reach was not tried.
