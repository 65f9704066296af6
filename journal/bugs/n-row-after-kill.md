# A delivered block had no row if its relay died while the node was answering

**Found by** a tester of the core (a model), on running relays, after [T5](t5-lost-delivered-row.md)'s fix.

**How it showed.** A relay's beacon node broadcast a block, and the relay was killed before the 200 came. The proposer had no reason to ask again, and
`proposer_payload_delivered` never had the block.

**Cause.** The first trace of a delivery was written after the node's verdict. The voters had the claim, but that named only a root, and nobody followed it up.

**Fix.** Before Gloas a claim names the auction, block hash and seal, which gossip and checkpoints carry until it is published (`core/delivery/sale.go`). A voter looks
for a block that stays unpublished, and records it once its node shows it to be public. It also records a published one that has no row after 2 s. From Gloas on voters
deliver the block themselves.

**Tests.** `TestABlockIsRecordedThoughItsPublisherDiesAndNobodyAsksAgain` in the simulator, `TestAVoterRecordsAClaimedBlockOnceItsNodeShowsItToBePublic` and
`TestAVoterRecordsAPublishedBlockOnlyIfItHasNoRow`.

**Failed attempts.** A durable note before each publication was judged on paper. It would put a quorum's sync on the proposer's path, and full disks would stop delivery.

**Cost.** A claim grows by about 170 bytes, and each voter reads its own disk once a slot. The row is still missed if no voter's node vouches for the block within two
slots, as with only Grandine nodes ([D13](d13-late-payloads.md)).
