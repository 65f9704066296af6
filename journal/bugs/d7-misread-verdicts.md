# D7: beacon nodes' verdicts were misread

**Found by** testers of delivery, of Gloas and of real clients' habits (models).

**How it showed.** A proxy's 502 that quoted the URL was taken for an equivocation. The words "invalid execution payload envelope" suspended an honest builder. A guilty
one was not suspended beside a hung node, or on Teku.

**Cause.** Words were matched whatever the status, and they matched the request's own name. Blame waited for every node. Teku answers 202 to an invalid payload, and names
no fault.

**Fix.** `chain/beacon/verdict.go` strips the request's names, and reads a verdict only from 400, or from Prysm's 500. Blame waits 750 ms for the other nodes. If a
quorum's nodes have answered a bare 202 with their execution clients up, and none has refused the block, it is suspect (`core/delivery/suspect.go`). Every relay then takes
its builder's bids for the next slot only on that block, so a guilty builder can add no bid that would blank that auction. As the slot ends every voter is asked again, and the
builder is suspended if a quorum's nodes still lack the block and none has it. The proposer is told `unavailable`, since that block may be public.

**Tests.** `TestPublishVerdicts`, `TestEnvelopeVerdicts`, `TestAHungNodeDoesNotHoldBackAnothersBlame`, `TestVerdicts`,
`TestABlockThatAnyNodeRefusedIsNotBlamedOnItsBuilder`, `TestPeersAreAskedAgainBeforeABuilderIsBlamedForALateImport` and `TestASuspectBuilderMayBidOnlyOnItsOwnBlock`. The
simulator has such nodes in `TestABuilderIsBlamedOnlyIfItsBlockIsStillNotImportedWhenItsSlotEnds` and `TestABuilderWhoseBlockWasNotImportedCannotBlankTheNextAuction`.

**Failed attempts.** The first version knew a bare 202 only by an empty body, and missed one whose JSON has an empty message. It also judged after 3 s, and an independent
tester (a model) had a short stall of execution clients suspend an honest builder: `TestABlockThatNodesImportLateIsNotBlamedOnItsBuilder`. The second looked only at the
asked relay's own nodes after 4 s, so another tester (a model) did the same with one node that was slower than the rest. The third left the inquiry to that relay, whose restart
spared the builder. Each voter now holds it, and any that sees the block clears the suspicion everywhere: `TestVotersJudgeASuspectWhoseRelayHasDied`. At first a node that
held it unexecuted did so too, which spared a guilty builder.

**Cost.** A bid for the next slot that was saved before the block turned suspect still blanks its auction, as in [D14](d14-limits-of-trust.md).
An honest builder whose block is imported late and then orphaned sits out one auction. One whose block no voter's node imports within its slot, while they call
themselves in sync, is suspended: Teku answers an invalid payload in just that way. Claims name their suspects, and are a message of their own. Teku's behaviour was read
from its source by the tester, and not run.
