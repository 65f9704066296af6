# D7: beacon nodes' verdicts were misread

**Found by** testers of delivery, of Gloas and of real clients' habits (models).

**How it showed.** A proxy's 502 that quoted the URL was taken for an equivocation. The words "invalid execution payload envelope" suspended an honest builder. A guilty
one was not suspended beside a hung node, or on Teku.

**Cause.** Words were matched whatever the status, and they matched the request's own name. Blame waited for every node. Teku answers 202 to an invalid payload, and names
no fault.

**Fix.** `chain/beacon/verdict.go` strips the request's names, and reads a verdict only from 400, or from Prysm's 500. Blame waits 750 ms for the other nodes. If a
quorum's nodes have answered a bare 202 with their execution clients up, none has refused the block, and it is not on the chain as the slot ends, its builder is
suspended. The proposer is still told `unavailable`, since that block may be public.

**Tests.** `TestPublishVerdicts`, `TestEnvelopeVerdicts`, `TestAHungNodeDoesNotHoldBackAnothersBlame`, `TestVerdicts` and
`TestABlockThatAnyNodeRefusedIsNotBlamedOnItsBuilder`.

**Failed attempts.** The first version knew a bare 202 only by an empty body, and missed one whose JSON has an empty message. It also judged after 3 s, and an independent
tester (a model) had a short stall of execution clients suspend an honest builder: `TestABlockThatNodesImportLateIsNotBlamedOnItsBuilder`.

**Cost.** **Still open,** as an independent tester (a model) showed: only the asked relay's own nodes are looked at after 4 s, so an honest builder is suspended if a
quorum's import its block later than that and those never do in the slot. `TestPeersAreAskedAgainBeforeABuilderIsBlamedForALateImport` is expected to fail. A guilty
builder is suspended only as the slot ends, so its next bid can blank the next auction, as in [D14](d14-limits-of-trust.md). Teku's behaviour was read from its source by
the tester, and not run.
