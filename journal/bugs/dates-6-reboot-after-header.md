# A header got no envelope after every relay rebooted

**Found by** a tester (a model), on running relays. It is part of [K16](k16-no-service.md).

**How it showed.** Every relay lost its checkpoint 5 s before the slot, after a header was served. The signed block got 503.

**Cause.** No relay knew the auction, so none could check the block. And no voter could know that it had not voted for another.

**Fix.** A relay that started too late to hear an auction takes the proposer from the duties, and lets the block unlock a bid of its slot and parent with the same seal. A voter's disk now [shows whether it has every vote](../synced-votes.md).

**What is left.** A quorum that goes down later than 1.5 s before the slot, or is restored, still loses the block. The same page has the proof. That covers the restored voters of U3. Its other half, with every clock wrong, was not tried.

**Tests.** `TestABlockIsReleasedThoughEveryMachineHasRebootedSinceItsHeader`, `TestAQuorumThatForgetsOneBlockReleasesNoOther` and `TestAuthenticate`. `TestABlockIsReleasedThoughAQuorumForgetsAsItsSlotStarts` is an expected failure.
