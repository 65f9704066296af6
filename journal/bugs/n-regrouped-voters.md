# A change that only moved voters between regions forgot the old quorums

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** Two voters of a region of three were given regions of their own. The other two regions, which had been a quorum, died at the takeover. `REPAIR` was 0 and queries gave `200 []` for 8 of 9 acknowledged bids.
Wiping those two voters in turn, as the runbook then allows, lost the bids.

**Cause.** A retired roster was kept as a source of bids only if its voters had other ids. The same voters in other regions have other quorums, which need not meet the old ones.

**Fix.** `Roster.SameQuorums` compares the regions too. Membership and repair now use it, as the tables already did.

**Tests.** `TestARosterWhoseVotersOnlyChangeRegionsIsKeptToo` fails without the fix. The tester's case and its control pass on running relays. The simulator gives each machine one region for good, so it still draws no such change.

**Failed attempts.** None.

**Cost.** None.
