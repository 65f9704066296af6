# K1: a stand-in was unseated while a wiped voter refilled from it

**Found by** a tester of repair and seats (a model), on running relays of 5c96102.

**How it showed.** A follower stood in for a dead voter, and 4,000 bids were saved. Another voter was wiped with `REPAIR` 0. The dead voter came back and took its seat during the refill. Then 951 to 1,272 bids read back as `unknown_bid`, with every relay ready and `REPAIR` 0.

**Cause.** A voter's claim to be repaired was set once for a roster and never cleared, and the plan counted a half-empty voter as a keeper of copies. After the move neither repair nor a search asked the stand-in.

**Fix.** The roll call says whether a voter is behind now, and a living voter stands down only if those who stay and are not refilling keep a copy of everything. Former voters also stay sources, as in [K2](k2-removed-relay.md). A follower that starts with bids on its disk audits them itself, so a stand-in that returns much later still hands them over.

**Tests.** `TestPlan` ("nor while another holder refills"), `TestAFollowerThatReturnsWithBidsHandsThemOver` and `TestABidThatOnlyAFormerVoterHasIsNeverDenied`.

**Failed attempts.** None.

**Cost.** A seat goes back later if another voter is refilling. A follower that once voted audits its bids at each start.
