# A slot went unsold when a bare quorum needed a voter with a rolled-back disk (open)

**Found by** `TestRandomFaultsThatLeaveAQuorumCostNoSlot`, once, on a commit that never landed. It passed with 40 sets of dice of 40 at 4e96b989e.

**How it showed.** There were five voters. One came back with an old disk at 79.7 s, when slot 14 was already on sale. At 84 s another was cut off and a third had no power. The three that were left refused slot 14's header, as too few voters could claim it.

**Cause.** A voter whose disk has lost votes grants no claim in any slot that was on sale when it came back (`recovery/claims.go`). It may have voted for another block there, and a quorum that counted on it could release a second payload.
So three regions of five were impaired for that slot, though only two faults were in progress. The refusal is safe, and lets the proposer build its own block.

**Not fixed.** That voter had gone down before the slot was on sale, but its disk cannot show that. Knowing it would take the word of peers that saw its last run end. The test was not changed, so it can fail again.
