# C16: a proposer's second preferences left its slot with no header (partly fixed)

**Found by** a reader of the code (a model), and shown on running relays by a tester of the clients (a model).

**How it showed.** One beacon node passed on second preferences for a slot and branch, with a higher gas limit. If the auction was open, bids on the first still got 200, and every relay then refused the proposer.
If it was not, bids on the first got `wrong_attributes`, though gossip keeps the first.

**Cause.** Neither message has a timestamp, so the table kept the greater.

**Fix.** A relay that has preferences for a slot and branch ignores any others.

**Tests.** `TestAProposersFirstPreferencesOnABranchStand` failed before the fix. Both of the tester's cases pass.

**Failed attempts.** None. If two relays each hear different ones first, neither order is the true one, and the greater still counts. That can cost the slot if they meet during its auction.
Reading a quorum before each write would narrow that, but a relay that is cut off would then hold preferences only in memory. `TestFirstPreferencesStandThoughARelayHearsOnlyTheSecond` is expected to fail.

**Cost.** A proposer cannot change its preferences for a slot, which gossip does not allow either.
