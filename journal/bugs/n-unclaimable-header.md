# A header was served though no quorum could grant its claim

**Found by** a tester of the core (a model), on running relays.

**How it showed.** One of three voters had a full disk, and another died after a bid was saved. The third served the header, and the signed block got `unavailable`.

**Cause.** A voter grants no claim in a slot that it has not written to its disk. It still counted toward freshness, and nothing told its peers.

**Fix.** A voter whose record of the slot has waited 500 ms says so in gossip. No header is signed if the rest are no quorum (`core/delivery/able.go`).

**Tests.** `TestNoHeaderIsSignedWhileTheQuorumNeedsVotersThatCannotWrite`, in the simulator.

**Failed attempts.** Letting that voter vote was judged on paper. After a power loss it would not know that it had, and two blocks could be released.

**Cost.** The proposer builds its own block, though `/eth/v1/builder/status` stays 200. A voter that dies after the header was served can still leave no quorum.
