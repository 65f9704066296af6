# A parent that came back during an outage was called abandoned

**How it showed.** A tester's record (a model's) had one false `abandoned_parent` among 510. The chain left a parent, every relay was killed, and the chain came back to it.
Just after the restart one bid on that parent got 400. Others got 503, and bids were saved within a second.

**Cause.** A refusal is final once the relay is fresh, since fresh tips are taken to be recent. After a restart of every relay they come from checkpoints, and the voters can hear each other before any has a beacon node.

**Fix.** A word that abandons a parent is marked while a connected node bears it out. For a block, the node's present chain must rule it out. For a payload, the node must have built without it since the stream last opened.
The refusal is final only on the relay's own marked word, or on a quorum's that are under 400 ms old. Any other gets 503. What is served has not changed.

The mark is the field `Elsewhere`, which earlier releases neither set nor heed on such a word, so the wire's level stays. During an upgrade, a new relay whose own node is away says 503 until a quorum runs this release.

**Tests.** Four stories in `vouch_test.go`, with four mutants. They show the false refusal in two more ways, with no restart: every stream is down as the parent returns, or a Gloas payload returns in a gap.

**Failed attempts.** The first fix gave 503 for two seconds after a relay had resumed from a checkpoint with no node. It missed nodes that stay away longer, and every case without a checkpoint.
Believing only voters that had listened since the slot went on sale was judged on paper. A relay with no node would then say 503 all slot, though a quorum's nodes had answered.

**Cost.** Where nobody knows, a header request waits 180 ms for its 503, and a builder tries other relays in vain.
A node that is connected but late still [looks like a reorg that stands](n-late-node-replays-reorg.md).
