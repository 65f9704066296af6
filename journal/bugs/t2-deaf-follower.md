# T2: a follower whose voters were down heard of no block, registration or revocation

**Found by** the testers of the core, of rosters and of repair (models), on running relays of 5c96102.

**How it showed.** A region's only voter died, and its follower stayed ready. Half a minute after `builders block` it took that builder's bid, and the other relays then refused the proposer.

**Cause.** A follower pulled only from its own region's voters, and nothing noticed that its tables stood still.

**Fix.** A follower pulls from other regions unless a voter of its own answers, takes writes and has lately reached another region. The builders' list has a lease. A voter reads a quorum's lists each second, a follower reads a voter that has, and a relay whose list is over 6 s old takes no bids.

**Test.** `TestAFollowerPullsFromOtherRegionsOnlyWhileItsOwnFailsIt`, `TestAFollowerWhoseVotersAreDownHearsOfABlock` and `TestARelayThatHearsNoQuorumJudgesNoBid`.

**Failed attempts.** At first a relay whose lease had run out refused at once. It then said `unavailable` for a moment after a cut had healed. A bid now waits up to 1 s for the list, if the relay is otherwise ready.

**Cost.** Each second a voter makes one small call to every voter, and a follower makes one.
