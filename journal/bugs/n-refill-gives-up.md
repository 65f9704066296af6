# A refill gave up a silent voter after a minute

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** One voter of three was wiped, and another stopped during the refill. After a minute `REPAIR` fell to 0, and `builder_blocks_received` gave 200 with no rows for a slot with 61 acknowledged bids.

**Cause.** A voter that had been away for a minute was left out of the count, even if an audit had found that it might have last copies.

**Fix.** Such a voter counts until it returns, or `tollgate recover --without` names it. The command is void for a voter that has replied since. When another voter's refill ends, the slots that needed the silent one are audited again.

**Tests.** `TestASilentVoterIsNotGivenUpWhileARefillNeedsIt` failed before the fix. `TestASilentVoterIsNoLongerNeededOnceTheRefillIsOver` covers the end of the wait.

**Failed attempts.** None.

**Cost.** If the silent voters and those that have lost any bid are a quorum, `REPAIR` stays above 0 until an operator acts. Seats still move.

**A fault of the fix.** A tester of that fix (a model) replaced a voter while another was dead, and `REPAIR` never returned to 0, since the new voter's empty disk counted as one that had lost bids.
It no longer does if the relay started before its roster took over. The old roster then answers for its own slots, so it is kept as a former one even if no voter leaves.
`TestANewVotersEmptyDiskHasLostNothing` and `TestARosterThatOnlyGainsVotersIsKeptToo` show both. A voter that first starts after the takeover cannot be told from a wiped one.
